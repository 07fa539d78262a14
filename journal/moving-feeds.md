# Moving feeds off a follower that lags

## The problem

In `cascade`, proofs landed in a fraction of a second while traders saw their credit seconds later. Their feeds were on
a follower that was behind in executing. A client compared its follower with the others only when the connection went
quiet, or every ten seconds, and a late feed is never quiet.

Moving sooner would have made it worse. A feed resumed from its last update, which for most of 180,000 accounts is older
than any replica can replay, so each move meant a snapshot for nearly every account.

## Options

| Option | Outcome |
| --- | --- |
| Feeds on the leader | Not built. Its load would grow with the number of gateways |
| Every feed on two followers, taking the earlier copy | Not built. It doubles the cost of feeds on a machine that is short of cores |
| A last-touched block for each topic on every replica | Not built. Every event would pay, on five replicas |
| A mark for each connection | Chosen. One small call says how far all its feeds have come, and how late that replica's run |

## When to move

The first rule (f137cff) moved after five comparisons in a row, 125 ms, showed a rival 25 ms earlier. That is right for
a few hundred feeds. At full size a connection has 22,500, and the guess that a move without snapshots is nearly free was
wrong. In the first 35 s of `cascade`, on a shared machine, eight connections moved 42 times, in chains: four arrived
at one follower, which half a second later was 200 ms behind its peers, and they left again. From 32 to 35 s the worst
second's credit p99 was 281 ms, where a run without moves had 87 ms. Each is one run.

The second (68b10f3) moves once the lateness already suffered, summed over time, exceeds what the move would cost, and
picks among the better followers at random. Its 8 µs a feed is an estimate from those chains. In the whole of `failover`
it never moved a connection off a live follower for being late.

It cannot help when all four followers lag alike. Only the leader can prevent that.

## What a move really cost

On separate machines the slowest 1% of locks waited 2.2 to 2.5 s for their feed. The guess was that feeds stayed too long on a follower
that lagged. They left it in time, but 22,500 took one to two seconds to resume. Each held one of its connection's 4,096 turns, so
they went in six replays. A replica rests for four times as long as a replay takes, so each batch had more to catch up on than the last.

A feed that can be replayed now gives its turn back at once, and they share one replay. With a follower that served 67,500 feeds paused at the peak of a crash,
one run each, without LTO:

| | From the first feed's return to the last | Lock to credit p99 |
| --- | --- | --- |
| Before | 0.9 s | 1,622 ms |
| After | 0.5 s | 578 ms |

The second build also had other work in it, on the allocator and the snapshots.

## When both followers lag

On separate machines, credits in `worst-day` twice waited 2 to 5 s for their feeds. To reproduce that, the two followers with the most feeds were allowed to run for 3 ms in every 30.
There were 120,000 traders on three senders, at 80,000 orders a second. Every connection left in about a second, **and the wait went on growing afterwards.**

The code showed two causes. A replica replayed moved feeds on the thread that serves the live ones, and then rested for four times as long. Each connection that followed had more to replay, and so caused a longer rest.
Meanwhile the blocks that it needed were held in memory for only 250 ms, and then had to be read from the records.

- A long replay now runs on the pool, two at a time, with no rest. Only its last few blocks are replayed beside the live feeds.
- Blocks stay in memory for 1.5 s, not 1, and for as long as any feed is resuming. The limit on their events is unchanged.
- A connection passes over a follower that lags almost as much as its own. If it can, it also passes over the one with its other copy, which would have to move in turn.

Old and new ran at the same time, on a machine that other work kept full. The changes were measured only together.

| | The worst second's credit p99, s | Lock to credit p99, s |
| --- | --- | --- |
| Before (`374d443b`) | 3.49, 2.34, 0.95 | 3.29, 1.96, 0.54 |
| After | 1.23, 0.98, 0.86 | 0.75, 0.59, 0.43 |

Most of what is left is the 0.7 s for which 40,000 feeds sit out a lag before they move. It was not run again on separate machines, so that this was their cause is an inference.
