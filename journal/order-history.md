# Order history and fee tiers

## The problem

A market maker could not ask what became of an order, and an order that never waited left no trace of its client id. The answer had to
cost the voting path nothing, and most orders are cancelled unfilled and cost their sender nothing, so they cannot be kept for good.

## What was chosen

- **Orders come from records.** Commands give the terms, receipts the ids, and events the rest. The venue emits nothing new.
- **Unfilled orders stay in memory,** bounded for each account and in all, with a log to restart from. A ring on disk was not built:
  it needs an indexed row for each order, and one account's flood would push out everyone's.
- **Orders that traded are entries.** An index by client id has random keys, and [history-index.md](history-index.md) shows what those cost.
  So names are saved in generations of 4,096 buckets, and a search reads one bucket of each.
- **Filters skip runs.** Each 256 entries of a list have a summary of their times and markets, so no index is written for each entry.
- **A history that missed blocks says so.** Summaries have no order events, so an open order becomes `unknown`, and the API asks the venue.
- **Tiers go by volume in two fixed periods,** which takes 24 bytes in an account and no sweep. A rolling window needs a figure for each day.
  The fund's discount when it sells now goes by the last tier's fees, or two traders in that tier could profit from it.

## Speed

The goal was 80,000 orders a second, or 12.5 µs each. It was missed on the only machine to hand, whose load was 80 to 190 on 32 threads.
In the first version, the second million orders of the benchmark took these seconds:

| Filing events | Following orders | Filing orders | Commit | Applying to memory | Rewriting the log | Saving heads and names |
| --- | --- | --- | --- | --- | --- | --- |
| 2.4 | 3.4 | 3.1 | 2.8 | 4.4 | 1.4 | 4.9 |

The profile was flat, and mostly waits for memory. Following orders on a second thread, keeping heads across a save, names in buckets and
a quicker hash went in together. The second million went from 46,500 a second to between 53,500 and 59,900. The fifth did not improve
(60,900 before at a load of about 100, and 45,300 to 57,200 after at 115 to 180), so the noise hides each change's own gain.
[history-speed.md](history-speed.md) tells how the goal was met later, without that second thread.

A search by client id among 100,000 open orders took 41 ms. The first guess was that it opened every order, but with a tag beside each it still
took 48 ms: the time was in the nodes of the B-tree. With the tags in a hash table it takes 1 to 6 ms.
