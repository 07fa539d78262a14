# `cascade` at full size, from version 2 of the rules to the governor

All on a separate slow host with 32 cores and no IFMA, and all with clean audits. Rows from different sittings had different neighbours.

| Code | Runs | Lock p99, ms | Served, % | Slowest seizure, s | Venue's cores |
| --- | --- | --- | --- | --- | --- |
| ebb9798 | 3 | 901, 463, 414 | 83, 87, 92 | 4.6, 3.7, 4.5 | 13.7 to 13.9 |
| Version 2, no speed work (`21a6d6a`), alternately with that | 3 | 295, 299, 358 | 81, 86, 84 | 6.5, 6.0, 7.9 | 13.6 to 13.9 |
| With MACs, cheaper blocks, tables and cuts (`7841186`) | 1 | 369 | 95.6 | 4.5 | 10.8 |
| The first governor, without tables (`bfa4fde`) | 1 | 172 | 55.6 | 2.8 | 8.2 |
| Everything (`7536b88`) | 3 | 1,040, 365, 287 | 99.92, 100, 100 | 5.7, 3.0, 2.3 | 9.8 to 10.0 |
| ebb9798, alternately with that | 3 | 545, 408, 422 | 89, 91, 91 | 4.1, 4.3, 3.8 | 13.9 to 14.2 |

The new rules caused no pause for a sweep. The speed work bought throughput, and no headline: the time that it freed went into serving the orders that used to be shed.

## Where the slowest locks wait

Mean milliseconds in two runs of `7536b88`, on a busy host with IFMA:

| Until | All locks | Slowest 1% | All locks, worse run | Slowest 1%, worse run |
| --- | --- | --- | --- | --- |
| It is signed | 1.0 | 4.8 | 2.2 | 2.1 |
| Its block is cut | 4.0 | 7.7 | 5.8 | 6.5 |
| Its receipt comes | 6.4 | 11.4 | 10.6 | 12.3 |
| Its proof's block is cut | 13.9 | 22.2 | 19.3 | 34.4 |
| **The feed shows the claim** | 62.9 | 464 | 177 | 3,018 |

So over nine tenths of the tail is the venue's commit, execution and feed. The governor steers by the leader and the second quickest follower,
while feeds are spread over all followers. The old rules slowed down for the slowest one. That is the likely cause of the bad runs, and [a later trace](window.md) showed it to be a small part.

## What to try next

1. Steer by the followers that serve feeds. `0fdfa3d` does, but its only runs were on a host that lost a third of its processor time.
2. Make execution cheaper. An order takes 2.6 µs against a goal of 1, and huge pages gained 11% in a replay.
3. Find what took the drill from 5 cores to 7. It serves more orders, adds MACs and audits more, and it competes with the replicas.
4. Find what raised a venue replica's memory from 1.7 GB to 2.2.

## A wrong guess

Short blocks and a pure model looked enough to tune the governor. At full size on a slow host its first form served half the orders, which no smaller run had shown.

## The checker

`python -m checker --seed 1` is clean at full size on `7536b88`, timed: 37,202 commands, 38,298 reads and 41 faults, beside 40,000 orders/s.
Away from faults, the slowest proof of a lock took 455 ms. It has not been extended to the new rules, and only accepts them.

## After the window

`004afd4` has [the window](window.md), [cheaper execution](cheaper-execution.md), [another allocator](allocator.md) and [feeds that move together](moving-feeds.md).
Run alternately with ebb9798 on a slow host, its lock p99 was 217, 99 and 97 ms against 659, 375 and 379, and it served every order. Worst against worst that is 0.329,
and pair by pair 0.33, 0.26 and 0.26. The suspect named above was a small part: all five replicas queued alike, because the machine was full.

Still to try: a connection with 22,500 feeds waits 0.65 to 2.6 s before it leaves a late follower, a rule that prices a move at 8 µs a feed. That price may have fallen since moves began to share one replay.

`python -m checker --seed 1` is clean at full size on that code too, timed: 18,729 commands, 20,753 reads and 41 faults, beside 38,000 orders/s. Away from faults, the slowest proof of a lock took 964 ms.

## Faults at the peak of `cascade`, in version 3

One run at `55d6cf43`, with everything on one machine, lengthened to 80 s and untimed. The audit was clean, no seizure was missed, and every killed replica came back.

| At, s | Fault |
| --- | --- |
| 14 | The venue's leader is killed for 3 s |
| 18 | Saltmarsh's leader and a follower are killed for 3 s, and lose their disks |
| 22 | Nothing goes from the venue to Ferrow for 5 s |
| 25 | The venue's leader and a follower are killed for 3 s, as 20,000 accounts breach |
| 30 | Nothing goes from Quillstone to the venue for 4 s |
| 36 | All five of the venue's replicas are killed for 1 s |
| 45 | A follower of the venue is killed for 1 s, and loses its disk |
| 48 | The venue's leader is cut off for 3 s |

`proof_p99` was 336 ms, `outage_max` 3.7 s and `seizure_max` 7.7 s, and 89% of orders were served. The slowest replica took 12 s to rejoin.
