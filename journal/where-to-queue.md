# Where an overloaded venue keeps its queue

The [governor](../docs/limits.md#the-governor) has since replaced these rules, and snapshots are [no longer put off](incremental-snapshots.md).
Orders are now [shed by their wait](shedding-orders.md).

## The problem

A proof goes first in the next block, but nothing overtakes a block that is already cut. So the time from a lock to its
credit depends less on how busy the venue is than on where the waiting happens. The stage timers showed it in three
wrong places.

## Between commit and execution

Every block carries a bounded share of the liquidations, which in a slide takes 3 to 5 ms. The leader cut one every 2 ms
all the same, so after each price up to 32 queued for execution.

`lead/spacing.rs` (`1117bb2`, `41da256`) cuts blocks no faster than the last two executed, and slower while any wait. Fewer
blocks do the same orders and spread the liquidations out. Blocks may also hold 256 KiB, since at 128 KiB a burst made them
full, and full blocks went at once.

One run each of `cascade`, on a nearly quiet 32-thread AMD EPYC (Zen 5). The second column also has
[the faster venue](venue-memory-layout.md).

| Late in the slide | `89f50fa` | Just after `41da256` |
| --- | --- | --- |
| A block's wait for execution at the leader, mean and p99 | 9.8 and 51 ms | 0.7 and 6.4 ms |
| The same at a follower | 10.6 and 51 ms | 1.7 and 13 ms |
| Lock to credit p99, whole run | 53 ms | 27 ms |
| Slowest seizure | 167 ms | 178 ms |

An earlier run of `89f50fa`, on the idle machine, gave 131 ms: it had no room for a bad second.

A wider gap, of one and a half times the execution even with nothing in flight, took the slowest seizure to 0.73 and 1.15 s
in two runs, where the goal is 1 s. Its credit p99 was worse in one pair (128 against 74 ms) and better in the other (62
against 125 ms), on a busy machine. It was a change of two constants, and has no commit.

## The two followers that nobody waits for

What was left of the tail came in the slide's last seconds. Orders were unaffected while credits were up to 300 ms late, which
points to a follower that is behind, with the leader leaving it little time to catch up. We blamed its snapshots, without a trace. Three runs each of `cascade`, on the quiet Zen 5:

| | Lock to credit p99, ms | Slowest seizure, ms |
| --- | --- | --- |
| The gap is the execution's time (`5e67099`) | 38.9, 126, 58.9 | 272, 545, 214 |
| A quarter more (`a4c8cc6`) | 37.1, 47.4, 39.7 | 1,065, 1,081, 1,229 |
| The first, with snapshots put off while execution is over half busy (`f1c9ba9`) | 60.9, 33.0, 77.8 | 231, 696, 414 |
| And the gap widens only while some follower slips (`766924e`) | 44.3, 37.9, 45.3 | 791, 266, 881 |

The wider gap buys the followers' time from the liquidations, since each block does a bounded share of them. The last row spends
that only when it is needed, and is the only one to meet both goals in every run. Those three runs chose it, so
[performance](../docs/performance.md) adds later ones.

**Putting snapshots off did not cure the tail by itself,** so they were at most one cause. It has a price: all five, killed at
the slide's end, took 8.8 s to answer again. It was later measured apart from the last row, alternately and three times each, on a host
so busy that five of the six runs missed. With it, 93, 95 and 93% of orders were served, and without it 90, 96 and 100%, so any effect is smaller than the host's.
The venue's peak memory was 1,573 to 1,640 MB with it, and 1,669 to 1,727 without. It stays for that, though on that host the restart at the slide's end took about 31 s (`5c89f01`, once). That was first reported as 25 s, which was only the time left in the run. `1cac0bb` took about 25 s, by its drain too. The other build sets `STRAINED_INTERVALS` to 1, and has no commit.
The hash of the whole state also holds a frozen copy, once a minute. It guards a promise, and is never put off.

The gap between two replicas' snapshots went from an eighth of the interval to a fifth at the same time. At an eighth they could
bunch in one half, and putting them off would have stretched the empty half to two intervals. That is arithmetic, and was not timed.

## On the followers, and in the run queue

A machine with half the speed cannot serve `cascade`, and must shed orders. There the credit p99 was 5 to 10 s. The leader
waited for its followers only when they were 350 ms behind, and feeds come from followers. Signature checks for new orders
also had the same priority as those for committed ones.

To see it on the fast machine, a 24 s cut of `cascade` ran on 12 of its threads, once for each row, while builds ran on others.

| | Served | Lock to credit p99 | Slowest seizure |
| --- | --- | --- | --- |
| Followers may be 350 ms late | 74% | 5.0 s | 2.2 s |
| 30 ms, plus the commit's round trip (`54bafa9`) | 65% | 0.96 s | 2.8 s |
| And new orders are checked at niceness 19, committed ones at 0 | 81% | 0.41 s | 1.6 s |
| The same at niceness 10, with six batches at once in place of twelve | 79% | 0.34 s | 1.4 s |

The tighter limit alone costs throughput, because the leader stops and starts. With the priorities (`6ad576a`) it seldom has
to: the leader gets processors for new orders only when the work it has already taken on leaves some. Niceness 10 stays,
since at 19 any busy neighbour would starve orders, and so do twelve batches, which a leader with a machine of its own can use.

## Not built

- **A window of bytes, sized from the followers' measured rate.** It would be smoother than stopping and starting, but needs
  the round trip of an unloaded path, and goes wrong when the nearest followers die.
- **Shedding orders that have waited a second.** Under lasting overload the busiest traders' orders wait over ten seconds in
  the fair queue. Refusing them sooner would also refuse a burst that the queue could have absorbed, and a trader can
  already choose a short deadline.

## What misled us

Builds at niceness 19, pinned to other processors, took the credit p99 of one build from 27 ms to 127 ms. The
sign is `sending_p99` above 2 ms, and execution taking more wall time than processor time.
