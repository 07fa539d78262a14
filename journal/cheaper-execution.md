# Cheaper execution, at full size

## The problem

The venue's one thread saturates in `cascade` on a slow host. The aims were an order in 1 µs and a crash in a third of its first time. **Both are still missed.**

## How it was measured

A record of a full-size `cascade` on `7536b88`, from a host so busy that it served 69% of the orders: after loading, 2.9 million commands, 1.7 million trades and 586,000 seizures.
`cargo bench --bench replay` gives the executing thread's processor time, with the ledger's frame and cuts. Builds were optimised, without LTO. The host had a load of 70 to 160 on 32 threads.
Each comparison was run once, with the builds sharing one core. Every step below left the digest of all events and results as it was.

The host has no hardware counters, so cache misses could not be counted. Half of all samples fall on a few hundred instructions, most of them first reads or prefetches.

| Path | Share of the replay, before |
| --- | --- |
| Commands: matching 18%, resting and cancelling 10%, admission 5% | 34% |
| Seizures, liquidation and deleveraging (5% is deleveraging) | 17% |
| The ledger's frame: results for resends, lanes and proofs | 13% |
| Copying rows for cuts | 9% |
| Reviews and the search for breaches | 7% |
| Proven messages, mostly seizures' results | 6% |
| Prefetching for commands | 6% |

Across those, allocation was 9% and page faults 4%.

## Why a replica seemed slower than the benchmark

The benchmark's 2.6 µs is an order alone. A replica also pays for the frame (13%), cuts (9%) and page faults (15%), and a crash's mix is dearer: a command meets half a maker,
and every fifth brings a seizure. The replay has all but the faults, and took 7 µs for each command. The rest of what the governor sees is time spent waiting for a processor, which on this host equalled the time spent running.

## The floor

An order that rests touches about 13 unrelated pages: its command, its key's bucket, its account, two indexes, its cell, two neighbours, its level, its events, and its result and that result's index. At the 100 ns or so that
each seems to cost here, even when prefetched, that is 1.3 µs before any arithmetic. So 1 µs needs a quieter host, or fewer indexes.

## What each change gained

| Change | Before, s | After, s | Gain |
| --- | --- | --- | --- |
| Sizes in the account's row, and funding remembered | 23.2 | 23.5 | None in this record, which has no unpaid funding. Cuts then copied a larger row, and some reads of costs were not yet prefetched |
| Prefetching levels, neighbours and deleveraging's candidates; a ladder's keys apart; emptied lists back in the row | 23.4 | 21.9 | 6%, and 105 MB |
| Events in one buffer; alarms in groups | 22.2 | 22.5 | 1% slower, with blocks of up to 20 ms. Feeds hold 49 MB less, and the search in a price's block is shorter |
| An account's claims in its own row | 22.5 | 22.3 | 1% |
| Short lists grow without `realloc`; alarms are prefetched | 20.6 | 20.2 | 2% |
| [jemalloc in huge pages](allocator.md), in a real replica | 13.9 | 10.4 | 25% |

| All together, with the cheaper cuts and lanes, and the fuller figures, of the same days | First run | Second | Third |
| --- | --- | --- | --- |
| Before, s | 22.7 | 24.0 | 26.8 |
| After | 17.3 | 18.7 | 21.4 |

That is 0.76 to 0.80 of the time, or about 0.47 of what version 2 first took, if [the earlier three fifths](flat-state.md) carries over.

The venue's own benchmark, side by side, twice:

| | `10f7a96` | Now |
| --- | --- | --- |
| µs an order, 40 to a block | 2.9, 2.4 | 2.4, 1.6 |
| 200 to a block | 3.0, 2.3 | 1.7, 1.5 |
| The same, with funding unpaid | 3.2, 2.0 | 1.5, 2.1 |
| Late in the slide | 6.4, 8.4 | 5.5, 5.5 |
| A price's block when steady, p50, ms | 0.37, 0.29 | 0.16, 0.11 |
| 500,000 locks on ten accounts, s | 1.2, 0.9 | 1.9, 1.6 |

The last row is the price of [sums by expiry](bounding-a-block.md#later-gaps), before a second search was taken out of each change. On 10,000 accounts, as in a drill, those locks take 0.8 s.

## What lost

**Dividing by constants with a reciprocal** (`b800eec`), with a position's value and notional from one product: 22.2 s against 21.9. This processor divides quickly. One that does not might gain.

**Prefetching for releases** (`dd7e81d`): 17.4 s twice, against 17.3 and 17.2. They are a small share of this record's commands, and a backlog of them was not tried.

Batches of 16 for prefetching took 20.7 s against 20.6, and jemalloc's own records in huge pages 17.9 against 18.2. Each is one constant, and neither was kept.

## Wrong guesses

- **That reading half as many lines of an account would show.** The cost seems to follow pages more than lines, and a fill still reads the second allocation.
- **That the arithmetic could be trimmed.** It is a fifth of the time, but that is 14 million standings and 17 million reserves, at 20 to 60 ns each. Only fewer calls will help.

## What is left

The profile is flat, with nothing above 6%. Skipping the valuation of an account that is sure to pass was worked out and not built. By the profile it would save about a tenth,
least for the accounts near a breach that fill a crash, and a mistake in its bound would let replicas disagree.
