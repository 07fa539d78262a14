# Timing version 4 against older versions

All runs are at full size, on virtual machines that ran nothing else, with 32 threads of an AMD EPYC without IFMA. Every audit was clean, and every run is listed.
Each table is from one machine, so compare only within a table. "Host" is the time that the threads waited for other tenants, in all.

## The headline

`cascade` ran as written, in turn on two release builds, each with its own drill. All three runs of `3fd787bc` passed.
None of 0.2.0's did: all served too few orders, and in the first, 350 of the 20,000 accounts did not go into breach.

| | `3fd787bc` | 0.2.0, `8ab3d3f` |
| --- | --- | --- |
| Lock p99, ms | 135; 163; 42 | 348; 414; 375 |
| Lock p50, ms | 15; 36; 13 | 64; 53; 84 |
| Served, % | 100; 100; 100 | 93.7; 95.3; 96.6 |
| Order p99, ms | 133; 138; 82 | 15,204; 14,811; 12,845 |
| Order p50, ms | 15; 29; 13 | 70; 54; 124 |
| Cancel p99, ms | 113; 123; 62 | 6,521; 7,504; 7,504 |
| Slowest seizure, ms | 979; 909; 946 | 3,965; 2,851; 3,981 |
| Seizures, thousands | 322; 324; 324 | 684; 696; 686 |
| Cores of replicas and relays | 16.4; 15.5; 16.0 | 19.6; 19.4; 19.2 |
| Cores of the drill | 5.0; 4.9; 4.8 | 5.6; 5.6; 5.7 |
| A venue replica, MB | 1,754; 1,786; 1,860 | 1,310; 1,334; 1,364 |
| The venue's blocks a second, from 2 to 9 s | 512; 510; 549 | 520; 532; 457 |
| The same from 32 to 44 s | 302; 258; 344 | 156; 158; 138 |
| The slowest 1% of locks: committing at their own ledger, ms | 59; 77; 12 | 12; 11; 73 |
| From there to a venue block, ms | 4; 3; 4 | 266; 54; 153 |
| From there to the feed, ms | 88; 100; 26 | 181; 741; 210 |
| Host, s | 6; 6; 1 | 2; 2; 22 |

A lock's p99 is 0.36 of 0.2.0's by medians and 0.39 by the worst runs, against a goal of a fifth. Processor time is 0.82, against a goal of two thirds. **Memory is 34% worse.**
**Two runs had slower locks than any of `235ef067` below,** which refused 5 to 8% of its orders on another machine.
In those two, both stages that include a sync grew together. That suggests the shared disk, but syncs were not timed.

## Later runs, without 0.2.0

`948f31a1` keeps the longer gaps between blocks after one quick block, and its drill wakes less often. Its three runs of `cascade` passed and served every order.
They were on another machine, so the better p99 cannot be credited to those changes. In no second did that disk's writes average over 0.4 ms.

| | `948f31a1` |
| --- | --- |
| Lock p99, ms | 48; 37; 41 |
| Lock p50, ms | 15; 13; 14 |
| Order p99, ms | 69; 49; 55 |
| Cancel p99, ms | 57; 40; 48 |
| Slowest seizure, ms | 782; 774; 774 |
| Cores of replicas and relays | 16.6; 15.9; 16.2 |
| Cores of the drill | 4.2; 4.1; 4.2 |
| A venue replica, MB | 1,758; 1,774; 1,733 |
| The slowest 1% of locks: committing at their own ledger, ms | 10; 7; 7 |
| From a venue block to the feed, ms | 30; 22; 24 |

A fourth run, during which statements of backing were taken, passed with a lock p99 of 46 ms. [The other scenarios](../docs/performance.md#the-other-scenarios) ran once each on this machine.
The host took 250 s from `short-stall` and `mass-breach` together, 72 s from `failover` and `distance`, and about 10 s at most from any other pair.
These figures were worse than in single runs of `235ef067`: an order in `short-stall` (967 ms against 408), an order in `failover` (31 against 22), its outage (98 against 87), and a lock in `steady` (20 against 18) and in `worst-day --scale 0.5` (184 against 121).
The last served 87.6%, against 68%. An order took 87 ms in `fivefold`, against 145, and 38 in `lagging-relays`, against 172.

## Memory, and the disk

The guess was that memory had risen because a large block's events were shrunk in place. `59d75e0c` copies them again, and **that gained nothing.** The cause of the rise is unknown.
These runs of `e62df154`, which has that change, were on a third machine. All passed and served every order. [The docs](../docs/performance.md#the-headline) have their other figures.

| | `e62df154` |
| --- | --- |
| A venue replica, MB | 1,747; 1,948; 1,830 |
| Lock p99, ms | 46; 46; 120 |
| The slowest 1% of locks: committing at their own ledger, ms | 9; 9; 66 |
| From a venue block to the feed, ms | 28; 28; 66 |
| The disk's busiest 5 s, MB/s | 564; 535; 551 |
| The mean write in its slowest 5 s, ms | 0.3; 0.3; 2.4 |
| The mean flush in its slowest 5 s, ms | 0.17; 0.13; 0.66 |
| Host, s | 19; 1; 13 |

The disk's figures are from `/proc/diskstats`. The third run wrote no more than the others, but its disk was slow from about 41 to 56 s, and its locks waited in the same stages as in the slow runs of `3fd787bc`.
That is one run's evidence that the shared disk makes the slow runs. Why the disk slowed is not known.

## An earlier comparison

`cascade` ran as written, in turn on three release builds, each with its own drill. **No run passed.** All served too few orders, and `42fdef3` also missed `seizure_max` and `traffic`.

| | `235ef067` | 0.2.0, `8ab3d3f` | The first drill, `42fdef3` |
| --- | --- | --- | --- |
| Lock p99, ms | 79; 74; 78 | 315; 410; 334 | 3,408; 11,534; 6,619 |
| Lock p50, ms | 24; 20; 20 | 92; 58; 62 | 367; 295; 356 |
| Served, % | 92.2; 95.3; 95.4 | 94.8; 93.2; 93.7 | 50.2; 55.6; 49.8 |
| Order p99, s | 0.47; 0.86; 1.01 | 14.9; 15.1; 16.1 | 24.9; 24.1; 24.2 |
| Order p50, ms | 34; 23; 24 | 128; 63; 73 | 220; 191; 242 |
| Cancel p99, s | 0.18; 0.39; 0.58 | 8.9; 6.9; 7.2 | Not reported |
| Slowest seizure, s | 1.2; 1.4; 1.1 | 3.3; 2.5; 2.9 | 10.6; 7.9; 10.2 |
| Cores of replicas and relays | 17.5; 17.6; 17.7 | 19.3; 19.4; 19.5 | 20.1; 20.9; 19.8 |
| Cores of the drill | 4.8; 4.8; 4.8 | 5.8; 5.7; 5.7 | 4.4; 4.3; 4.4 |
| A venue replica, MB | 1,528; 1,510; 1,592 | 1,350; 1,305; 1,320 | 1,956; 1,947; 1,979 |
| Host, s | 40; 7; 8 | 18; 5; 2 | 42; 2; 62 |

By medians, a lock's p99 is 0.23 of 0.2.0's, against a goal of a fifth. Processor time is 0.91, against a goal of two thirds. **Memory is 16% worse.**
The shares served overlap. 0.2.0 counts orders that waited for up to 16 s as served, where this version refuses them after about a second.
The drill and its client changed too, so a part of the gain is theirs.

## Each step

These are single runs of the first 50 or 51 s of `cascade`, so small differences mean nothing. A profiler ran for 12 s in the rows marked *.

| With thin LTO | Served, % | Lock p50; p99, ms | Cores | Host, s |
| --- | --- | --- | --- | --- |
| `67a2f299` * | 80.7 | 39; 119 | 19.1 | 9 |
| That, with no helper threads | 88.8 | 23; 111 | 17.9 | 7 |
| No helpers, gathered writes and fewer blocks (`ce58ba60`) | 90.1 | 26; 157 | 16.5 | 49 |
| Helpers, with proofs cut while execution is overdue (`c836ffa0`) | 83.3 | 35; 122 | 19.0 | 23 |

| Without LTO, each row adding to the last | Served, % | Lock p50; p99, ms | Cores | Host, s |
| --- | --- | --- | --- | --- |
| `d7169046` | 75.4 | 53; 141 | 19.8 | 2 |
| The client renews names in the background (`bfc43ba6`) | 85.0 | 44; 148 | 19.5 | 1 |
| Smaller cuts, made between blocks (`994b1512`) | 87.0 | 26; 102 | 19.3 | 1 |
| The new order types and a lazy search (`15cf388d`), and the leader's queues (`d2695ce8`) * | 85.7 | 28; 92 | 19.6 | 1 |
| No helper threads | 90.7 | 19; 78 | 17.8 | 1 |

Helper threads lost both times, so [they now rest on a full machine](threads.md#helpers-on-a-full-machine). That rule works only in part: in the second run of `235ef067` they still took 1.7 cores from 32 to 44 s.

## What lost

The leader executes blocks for only three quarters of the time while it sheds orders, so `1d031fb5` tried a deeper window. It made execution hardly busier, and locks slower.
The host was noisy, so only the first and third rows can be compared.

| Without LTO | Served, % | Lock p99, ms | Time in blocks, % | Host, s |
| --- | --- | --- | --- | --- |
| `dacefc2f` | 86.8 | 91 | 73 | 23 |
| At least 12 ms of work may wait for execution, not 3 | 77.6 | 164 | 72 | 92 |
| 20 ms may wait, blocks are overdue later, and no follower is waited for | 88.4 | 170 | 77 | 27 |
| One arena in the allocator, which took a venue replica from 1,446 to 1,376 MB | 76.3 | 139 | 74 | 112 |

## What bound `235ef067`

These are hundredths of a core from 32 to 44 s, in the second run of `235ef067`: running, and then waiting for a processor. The venue ran 68,000 commands a second.

| Threads | The venue's leader | Its four followers |
| --- | --- | --- |
| Execution | 66; 20 | 273; 79 |
| Its helpers | 75; 36 | 97; 49 |
| Checks of signatures | 146; 126 | 237; 139 |
| The leader's queues | 44; 31 | |
| Connections and replication | 68; 63 | 148; 174 |
| Records and cuts | 38; 15 | 150; 63 |

The collateral ledgers took 5.6 cores, and the drill 5.8. In the earlier profiles of the executing thread, no function but `memmove` had over 4.1%.
In the three runs, the slowest 1% of locks spent 7 to 11 ms in the sender, 27 to 38 at their own ledger, 5 to 7 reaching a venue block, and 37 to 52 from there to the feed.

## Other scenarios on the way

Each ran as written, and once unless the table says otherwise.

| Scenario | Code | Result |
| --- | --- | --- |
| `lagging-relays` | `c836ffa0` with no helpers | It passed, with `proof_p99` 1,475 ms and `order_p99` 639 ms |
| `restart-in-crash` | The fourth row of the steps without LTO | **It failed,** with an outage of 3.36 s and 86.9% served. After the processes started, loading took 0.7 s and replay 1.2 s |
| `flood` | The same | **It failed,** with `cancel_p99` 136 ms and 19.8% served. Every cancel was served, locks took 77 ms, and orders 86 ms |
| `cascade` | `fd0dd896` | **It failed,** with 96.1% served. Locks took 78 ms |
| `flood`, `distance` and `lagging-relays` | `fd0dd896` | They passed |
| `restart-in-crash`, twice | `fd0dd896` | **It failed both times,** with 93 and 91% served |
