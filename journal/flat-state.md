# Flat state on the crash's path

## The problem

Execution is one thread, and the slowest locks wait behind its longest blocks. The aim was an order in 1 µs, and a third of
the execution time over a whole `cascade`. **Both were missed: the venue now takes about three fifths of the time.**

## How it was measured

A record of `cascade` at a quarter of its size, on `ee26742`: after loading, 994,000 instructions, 438,000 trades and 182,000 seizures
in 22,166 blocks. The figures are the processor time of `Venue::execute` alone, without the ledger's frame, and every block
matched the record after every change. The venue has since begun to send `LowerMinimum`, which the record lacks, so the last
check ran with that call left out. Builds were optimised, without LTO.

The host had a load of 80 to 120 on 32 threads, and one build took from 4.6 to 8.3 s. So each pair of builds shared one core, once, where two
runs of one build agreed within about 1%. Sharing a core makes caches colder than a replica's. The host has no hardware counters, so
cache misses could not be counted, and were inferred from where samples fell.

## The floor

With 194 positions, so that all is in the cache, an order took 0.9 to 1.0 µs in the venue's benchmark before these changes. So
the arithmetic and the events alone were the whole aim. A read from memory adds about 0.45 µs here, or 0.27 with huge pages, and an
order needs its key's bucket, its account, its positions, its level and its neighbours. Only the first three can be fetched in batches.

## What each change gained

| Change | Before, s | After, s | Gain |
| --- | --- | --- | --- |
| Unsigned rounding for margins and fees; sums skip funding and doubt where there is none | 4.6 | 4.2 | 9% |
| A book's nearest 256 levels in one list, and the rest in a tree | 6.5 | 6.1 | 6% |
| Holders change rank 128 at a time | 4.7 | 4.7 | None seen. Their share of the profile fell from 6% to 4% |
| Later phases' tallies out of line; room reserved for events | 4.3 | 4.2 | 2% |
| [Tables](tables.md), and queues in plain bitmaps | 5.4 | 5.0 | 8% |
| Indexes keep hashes and not keys; an order takes two lines | 5.88 | 5.65 | 4% |
| Holdings and the first quote in the account's row; a hint for its totals' row | 5.07 | 4.84 | 5% |
| Prefetching later makers, and less for a cancel | 4.63 | 4.55 | 2% |
| Liquidation looks at the book first; events' memory is prefetched; no fence for each trade | 5.25 | 4.99 | 5% |

| All together, three runs | Before | After |
| --- | --- | --- |
| Seconds | 7.2, 7.6, 8.3 | 4.4, 4.7, 5.0 |
| A block's p99, ms | 2.7, 2.8, 3.1 | 1.8, 1.8, 2.2 |
| The longest, ms | 8.6, 10.5, 10.8 | 6.2, 5.6, 7.7 |

The longest blocks had 600 to 1,000 commands, so it is the leader that must keep them short. Holders stay batched because they are
then no longer stored, which a cut would otherwise have to write whole.

The venue's own benchmark, at full size, had been running on 194 positions since supply caps came in. With that mended, in one run of each pair:

| µs an order | `ebb9798` | `ee26742`, beside it | `ee26742` | Now, beside it |
| --- | --- | --- | --- | --- |
| 40 orders a block | 3.9 | 4.3 | 4.1 | 2.8 |
| 200 | 3.7 | 4.5 | 4.2 | 2.6 |
| 200, with funding unpaid on most positions | | | | 3.1 |

So version 2's rules had cost 10 to 22%. Memory after loading went from 427 to 385 MB.

## What lost

- **Rolling prefetch** (`fade01e`), with five stages that each ran one order ahead of the next. It was 8% slower than batches of 32, and
  2 to 6% slower in chunks of 8 to 64. The samples fell on the prefetch instructions themselves. The likely reason is that a prefetch waits for its
  page walk, and only a batch lets walks overlap. That commit also skipped positions that liquidation needs, so the two causes are not separated.
- **Huge pages for the whole heap** gained 11% (4.4 to 3.9 s), the most of any one change, and the longest block went from 5.3 to 6.2 ms.
  They stay off, because they [stalled blocks](memory.md) and [lost in a cluster](venue-memory-layout.md), and no cluster was run
  again. Removing mimalloc's `no_thp` feature turns them on. Huge pages for the tables alone were not built.

## Wrong guesses

- **That the margin arithmetic was most of it.** It was a fifth. The profile was flat, and still is.
- **That unpaid funding needs a cheaper division.** All 128-bit division is 1.3% of a run of the benchmark. The rest of that phase's 18% was not traced.

## What is left

About a sixth is prefetching, mostly page walks. A fifth is judging accounts, and the rest is spread over matching, settling and events, with
nothing above 4%. The next step would be to skip valuing an account that is sure to pass, by a bound like the watch's. It needs a proof for each test of margin.

## Rules and layout

`state/` holds the layout and imports no rule, which a test checks. Three types stand for calls that had to be remembered:

| Type | Only made by | Needed to |
| --- | --- | --- |
| `Changing` | `Venue::change`, which touches the account afterwards, or `Changing::neutral` | Move cash, fill, or change a claim or seizure |
| `Staged` | Restaging | Check new risk |
| `Reckoned` | Reckoning | Pay out, draw, repay or write down |

They make the calls hard to forget, not impossible: an account's cash is still a plain field, and a release's staging is only asserted in tests.
