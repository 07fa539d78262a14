# What `worst-day` costs the venue

## The problem

No cluster can serve `worst-day`, so its traffic cannot be recorded. Nothing was known of the venue at a million accounts and 500 markets.

## How it was measured

`cargo bench -p tidewater-venue -- worst-day` generates the drill's traffic and runs the rules alone, with a block each millisecond and a cut each second.
Times are the thread's processor time, without LTO, on an EPYC of 32 threads with a load of 30 to 190. The host has no hardware counters.
The first three sections are single runs, from before the venue [seized less often](seizing-less.md).

The benchmark leaves out the ledger's frame, which is results for resends, lanes and proofs. That was 13% of [an earlier replay](cheaper-execution.md).
Its traders do not watch their margin, so 3% of `worst-day`'s orders in the crash are refused, and 23% of `cascade`'s. Its allowance is fixed at 200 steps a block.
So it compares builds well, and says less about what a replica serves.

| Traffic, at full size | Orders/s | Trades an order | µs an order | For cuts | Share of one thread |
| --- | --- | --- | --- | --- | --- |
| `worst-day`, calm | 150,000 | 0.16 | 1.76 | 0.19 | 29% |
| Before the breaches | 500,000 | 0.10 | 1.75 | 0.08 | 92% |
| The crash, with 53,000 seizures/s | 500,000 | 0.17 | 2.65 | 0.12 | **138%** |
| `cascade`, calm | 40,000 | 0.23 | 2.14 | 0.37 | 10% |
| The crash, with 29,000 seizures/s | 80,000 | 0.52 | 4.44 | 0.33 | 38% |

All 37.75 million orders of `worst-day` took 95 s, and their cuts 5 s. The process held 1.9 GB after loading.

## What 500 markets cost

| Median, ms | 64 markets, 900 accounts | 500 markets, 2,000 accounts | `worst-day`, calm | Its crash |
| --- | --- | --- | --- | --- |
| A block | 0.007 | 0.014 | 0.22 | 1.27 |
| What new prices add | 0.02 | 0.08 | 0.27 | 0.80 |
| What funding samples add | 0.03 | 0.04 | 0.17 | 0.08 |
| Cloning a cut's shell | 0.12 | 0.35 | 0.94 | 1.41 |
| Copying a cut's rows, in all | 0.19 | 0.10 | 26 | 55 |

None of these binds. In the crash, prices take 0.4% of the thread in their own blocks, and cuts 6%. The shell encodes to between 2.3 and 3.6 MB.

## The profile

These are percentages of execution, with `worst-day` at scale 0.3. The last three rows overlap the others.

| Work | `worst-day` | `cascade` |
| --- | --- | --- |
| Traders' instructions | 40 | 38 |
| Seizures and liquidations | 16 | 18 |
| The search for breaches | 8 | 7 |
| Finding the orders that cancels name, to prefetch them | 7 | 2 |
| Locks and seizures' results | 5 | 8 |
| Settling fills | 11 | 12 |
| Resting and removing orders | 16 | 11 |
| Valuing accounts | 11 | 14 |

## The roofline

500,000 orders a second leave one thread 2 µs for each. The [floor](cheaper-execution.md#the-floor) for a resting order is 13 trips to memory, or 1.3 µs.
A batch of ten shares five of them, which gives an estimate of 0.85 µs. Before the breaches, the venue is within about twice that. The crash adds 0.9 µs of work that nobody ordered.
So even at the floor, the crash would fill one thread once cuts and the frame are counted. It needs several.

## What each change gained

Builds ran side by side on one core, which makes their times comparable and all of them longer. Every digest was unchanged.

| Change | Traffic | Before | After | Gain |
| --- | --- | --- | --- | --- |
| An index's bucket returns to its row | `worst-day` at 0.3 | 32.3 s | 29.8 s | 8% |
| Not searching an empty queue of releases 256 times a block | A nearly empty block, twice, in turn | 5 and 7 µs | 4 and 3 µs | Small blocks only |
| **Lost:** bitmaps for all of a large account's markets (`31fcfe80`) | `worst-day` at 0.2 | 29.29 s | 29.26 s | None |
| **Lost:** prefetching for 32 instructions in place of 32 commands (`7fde50f5`) | `worst-day` at 0.2 | 29.26 s | 29.32 s | None |

A bucket that had once overflowed stayed on the heap, so a lookup made a second trip to memory that no prefetch covered. As orders come and go, more and more buckets overflow.

I guessed that the binary search past the first 64 markets was dear, since about 6% of the samples fell on it. They seem to have been waiting for the list itself, which a bitmap must read too.

After the first change, no line has over 2.1% of the samples. Each block still visits every market for doubts, funding and stops, which is most of the 7 µs that 500 markets add to an empty one.
