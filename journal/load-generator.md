# The load generator

## The problem

A drill has to send 80,000 signed orders a second from 180,000 traders, beside twenty replicas on the same cores. Nine
in ten must be accepted, the books must stay level, and the times must be those that a trader would see.

## Traders follow their own feeds

A trader that knows only its receipts never learns that a resting order was filled. In the usual mix about one limit
order in five fills, so by arithmetic 8% of all orders would be cancels of nothing, out of the 10% that may be refused.
It would also not know its margin. So every trader has its own account feed at the venue and at its home ledgers, and
its model is built from those alone. That is real load on the followers, and it is what timing a lock until "the trader
sees its credit" needs anyway. The version without feeds was not built.

Mixes are kept by arrears rather than by drawing: a trader sends the kind that is furthest behind its share and that it
is able to send. A busy trader with no margin left cancels, and someone else makes up the limit order.

## Timing a credit: two wrong versions

The first version compared running totals: a top-up was done when the claim, plus all that had left it, reached the
lien's total. "All that had left it" was taken from whichever feed showed more. The first full-size run, on a machine
far too busy, printed a p99 of 0.0 ms in seconds when orders were taking longer than that to be answered at all. The
home feed was ahead of the venue's, so a release was counted in the claim and again as gone, and top-ups ended before
they were due.

The second (`876888f`) used the home feed only after the venue's had fallen back to a snapshot. The zeros were still
there under overload, which is when snapshots happen.

The third (`583a34a`) matches each credit to its own amount on the venue's feed, and uses totals only for operations
that were due before a snapshot, timed no earlier than that snapshot. An error that flatters appears only when the
system is in trouble, so the progress line, which showed it, was worth more than the final percentile.

A release had the opposite fault. The venue seizes what is owed before it releases, and when that takes the whole lien
there is nothing to drop and nothing to refuse. Those waited for ever, and made `release_p99` infinite in calm runs.

## The generator was the bottleneck, and did not say so

On a machine too slow for `cascade`, credits took seconds while proofs took 300 ms. We blamed followers that lagged, and then
found that only four connections had left theirs in a whole run. The kernel's scheduler statistics showed the busiest sender's
thread running or waiting to run for 99% of the time.

That alone would delay everything alike. But every command is a task, and the feeds' reader is one task among them, which got
64 items in its turn: the length of a queue that was meant for records. `sending_p99` was taken before the task was spawned,
so it read 15 ms throughout.

One run each of `cascade` on 12 threads of a Zen 5, with its data in memory, while a soak ran on the same machine:

| | Senders | Lock to credit p99 | `sending_p99` |
| --- | --- | --- | --- |
| Before, twice | 6 | 4.8 and 5.5 s | 21 and 15 ms |
| Without Tokio's limit of 128 in a turn, twice. The queue still held 64, so this was no cure | 6 | 1.8 and 3.6 s | 12 ms, then 164 ms once it was taken in the task |
| The same | 11 | 0.37 s | 13 ms |
| And a queue of 8,192 for feeds | 6 | 0.66 s | 180 ms |

The queue is the client library's, so a trader with many feeds gains too. The venue is no faster for any of this.

## A stall of ten minutes found a fault in the client

When `ten-minute-stall` ended, 190,000 lien operations ran in three seconds, and the drain took 3.6 s where `short-stall`'s
took 1.6. Their deadline was 45 s, so at most 25,000 should have been waiting.

A client reads a ledger's clock again after five minutes, one caller at a time. With the ledger stalled, each caller in that
queue waited a whole `patience` in turn, and the rest were signed with fresh deadlines when it came back. An order could have
run minutes after it was given. The wait is now bounded, and counts against the deadline (`314a9cc`). No shorter outage could
have shown it.

## Loading

Each sender's longs and shorts cancel exactly in every market, and all are plain limit orders at the mark, so senders
need no turns and no pairing. Positions are drawn first and credit follows from the leverage, which keeps the leverage
exact however much one side has to grow to meet the other.

One full-size load ended 3,608 positions short, with no refusal. It had stalled for two seconds on the way, and a stale
link cancels makers, which a receipt does not show. Loading now reads back every account whose order rested, and places
again what is missing.

A lien's life is meant as of the start of measuring, which is not known while loading. Liens are locked with enough to
back new risk meanwhile; the start is then put late enough for the shortest to have aged, and those that would fall more
than 2% short are extended.

## Faults

Partitions and distance are applied by whoever opens a connection, in both directions, because only that side knows
both ends. A proxy between processes would have needed the addresses rewritten, and an extra hop in every run. Hostile
relays do not use the honest relay's loop: it drops what the receiver already has and backs off after a refusal, which
would have made `replay` and `flood` polite.

## The first full-size runs

Commit `1f3cc4d`, `tidewater drill` on each scenario once, on an otherwise idle AMD EPYC with 32 virtual cores. Every
audit was clean. The whole drill process, senders and audit together, took 3.0 to 4.6 cores, and the senders' own delay
was 3 to 18 ms at the 99th percentile.

| Scenario | Loaded in | Result |
| --- | --- | --- |
| `steady` | 18 s | Passed. Orders 47 ms and lock to credit 65 ms at p99 |
| `failover` | 21 s | Passed. Outage 234 ms, and the slowest replica back in 14.8 s |
| `distance` | 68 s | Passed. Orders 170 ms, lock to credit 334 ms. Loading's window has since been widened with the round trip |
| `cascade` | 26 s | Missed: 56% served, as the venue took about 38,000 commands a second. It passed at `--scale 0.5` |
| `fivefold` | 21 s | Missed: 71% served, at 141,000 orders a second |
| `short-stall` | 22 s | Missed `proof_p99` at 5.0 s, behind a drain of 5.6 s |
| `mass-breach`, `lagging-relays` | 21 s, 18 s | Missed; see [the relay's notes](relay.md) |

## How the traders behave

Traders use the client with its default options, and are sensible. Each follows its own account, sends orders that it can afford near the mark, cancels its oldest
orders, and releases what it can spare. Takers grow and shrink to keep the books level. Trading opens positions
faster than it closes them, so from the fifth minute on traders enter new markets only as others leave theirs.
A command that mixes cancels with orders is run or shed whole, so for 2 s after being shed a trader sends its cancels apart.
