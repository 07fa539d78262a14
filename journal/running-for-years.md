# The standby, the history, an upgrade and failovers at full size

## The questions

One machine cannot drop unsynced writes, put a standby at a distance, or lose a replica without closing its connections. Only separate machines can answer these:

1. At the brief's load, does a standby at another site stay under a second behind, and how soon is it back after kills, power cuts and a long absence?
2. What is lost, and for how long does trading stop, when all five of the venue's machines are lost and the runbook's restore from the standby is followed?
3. Does a history keep up, how many bytes does it store, and does one that loses power answer as one that never stopped?
4. At the peak of `cascade`, what does it cost to lose the machines of the leader and a follower of all four ledgers, and to get them back?

The upgrade, the slow leader and `flood` need only one quiet machine.

## How it was measured

The machines were shared virtual ones with IFMA, 1 to 2 ms apart. Other tenants took up to 2.9 of a machine's threads, and traffic went through tunnels that use its cores.
Each venue replica had 8 threads, as did the drill and the standby, which was a round trip of 60 ms away. Five machines of 3 or 4 threads each held a replica of all three collateral ledgers, and two of 3 threads held histories.
Each data disk had 8 GiB. A power cut dropped unsynced writes and closed no connection, and the witness was then deleted, as a reboot would.

The first cluster had packets of 60,000 bytes, and ran the replicas of `fd0dd896` and then `c5f4d002`. The second had packets of 9,000 bytes, and ran `42fa0933`.
The operator was a model that had written neither the standby nor the history. It scripted every step from the runbook, the pages that it links and `--help`, and read their source only once the first fault had shown.

## The standby

`steady` ran for nine minutes at full size, with a clean audit of 23.7 million commands. Clocks differed by tens of milliseconds, so small lags are only that exact.

| What happened | The standby's lag |
| --- | --- |
| Nothing, for 200 s | 78 ms at p99, and 179 ms at most. It used 1.1 cores and 63 Mbit/s |
| It was killed for 3 s | Under 1 s again 4 s after its start |
| It lost power for 5 s | Under 1 s again 3 s after its start |
| Each replica lost power in turn | Under 0.2 s, but **2.9 s** for the one that it read |
| All five lost power for 5 s | It followed again 1.5 s after they started |
| It lost power for 60 s, and again 2 s after its start | It needed a new copy, and was current about 20 s after its last start. `operator backup` accepted its folder after both cuts |
| It was cut off for 20 s | It needed a new copy, and was current 15 s after the network was |

**It left sound replicas as silent.** A replica had half a second to deliver its first shipment, which is 1 MiB if there is a backlog. That can take longer in TCP's slow start, so the standby tried one replica after another, and fell further behind.
The first shipment is now one entry, and a seed's has 10 s. The test is `a_backlog_begins_with_a_short_shipment`. From leaving a dead replica to following the next then took 0.3 s, against 2.0 s.

**The first guess was that this was the whole cause. It was not:** in the next run the standby was once 9.3 s behind, reading at 1.2 MB/s. `ss` showed the receive window stuck at one packet of 60,000 bytes for seconds, in three of seven restarts.
With packets of 9,000 bytes, five restarts of five had a lag of at most 1.8 s. So the large packets caused that stall, and made the first fault worse. The two were not timed apart, and packets of 1,500 bytes were not tried.

On the second cluster the lag was 45 ms at the median and 329 ms at most, away from faults. It reached 1.5 s when the standby's replica lost power, and 1.0 s when that replica was elected after the leader lost power.
Staying under a second then would take a second stream from another follower, at twice the bandwidth. That was not built.

## Losing all five

All five of the venue's machines lost power under `steady`. Their folders were moved away, and the same machines stood in for new ones, so the backup crossed the long link.
The loss is the standby's last block against the longest of the five old logs, turned into time at the run's rate of blocks. Times are seconds from the cut.

| Run | Blocks lost | In ms | Backed up | Copied to all | All five ready | Links fresh | New orders served | Cash that the repairs could move |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 16 | 57 | 3 | 12 | 19 | 28 | 33 | $410 |
| 2 | 21 | 66 | 2 | 12 | 15 | 24 | 25 | $630 |
| 3 | 12 | 35 | 4 | 14 | 21 | 33 | 30 | $428 |

That is 1,400 to 2,600 orders. The standby followed the restored ledger each time. In runs 2 and 3, `doctor` showed `repair_differences`, as the runbook says. Only run 3 took the step `confirm-replicas`.
In run 1, `tidewater audit` was clean from the restore on, the drill's own audit rightly reported a lost acknowledgement, and two histories gave the same answers across the restore.

## The history

One history ran undisturbed through the nine minutes. The other was killed, lost power three times for 5 to 30 s, and was then backed up, deleted and restored under load. Its backup was on another disk of the same machine.

| | |
| --- | --- |
| Sealed | 207 MB each 106 s, which is **169 GB a day**, or 49 bytes an entry |
| The live file and its log | 2.8 GB, and flat |
| Behind the venue | Under a second, on 1 to 1.4 cores. Loading the 2.4 million positions left it 17 s behind |
| From a start until it served | 5 s after the kill, 14 to 16 s after each power cut, and 7 s after the restore |
| Catching up | 48 s of blocks in under 30 s |
| A backup, and putting the live file back | 3.6 s, and 1.1 s |

Neither had a gap. Both had the same 23.1 million sealed rows of accounts and orders up to a time just after the restore, by a sum of hashes in DuckDB.
Up to the last seal, one had sealed 134 more of 20.1 million. That seal goes by the venue's clock, so other ledgers' last entries probably fell on either side of it.

They gave the same statements, fills and traded orders for 303 accounts, the three busiest included, and the same candles for 64 markets. Ids and cursors were left out, since each gateway has its own.
Collateral statements differed only in how the three ledgers' lines were interleaved.

The slow start after a power cut was not traced. It is probably the cold cache, since a start rereads up to two million entries.

## Where the runbook fell short

Each of these is now in it.

- The default of ten minutes between a history's backups can be longer than the replicas keep blocks, which here was 481 s. A restore would then leave a gap.
- It did not say that under 30 s away can cost the standby a new copy.
- `confirm-replicas` asked for the replicas' cards, which a standby's site is not told to keep. The key folders are enough.

## Losing the leader and a follower of all four ledgers

Each row is one run of `cascade` on separate machines, with a clean audit. A pause is a time in which no order but a reduce-only one was placed, and pauses that follow each other are added up.
`outage_max` hid them, since it ends with the first cancel that a new leader answers. Kills came up to 0.25 s apart, so the venue often elected the follower that was about to die.

| Cluster | Fault | At second | Pause, ms | Back at second | Longest pause in the next 5 s, ms | Served in the whole run, % |
| --- | --- | --- | --- | --- | --- | --- |
| First | Cut off, then no power | 41 | 664 | 50, after the peak | 30 | 97.3 |
| First | Killed, twice | 14; 31 | 342; 641 | 17; 34 | Under 60; 79 | 86.1 |
| Second | Killed | 29 | 624 | 38 | Under 23 | 100 |
| Second | Killed. The next leader was killed alone at 43 | 29; 43 | 352; 220 | 33; 45 | Under 39 | 94.4 |
| Second | Cut off, then no power | 27 | 520 | 36 | 33 | 99.9 |

**No pause reached 1 s.** The orders that piled up took longer: the worst p99 of the next two seconds was 0.8 to 1.5 s.

**The return causes no such pause, but is not shown to be free.** The venue is near its limit in those seconds anyway. In the third run nothing was refused, and in the fourth the leader executed for 82 to 90% of each second before and after.
In the fifth, one second served 59,000 orders while the two caught up, and 3,269 were refused. The second served about half from its second return to the end of the crash, under a leader whose host took a thread away. That was not told apart.

A replica that returns at the peak takes five or six cores, and can need the rest of the crash to catch up. Its `/metrics` is slow to answer meanwhile.

## On one machine

These ran on 32 quiet threads without IFMA.

`bench/rolling.py` upgraded all 20 replicas from 0.2.0 under `steady`, and activated version 4 on the four ledgers, within 8 s. The relays stayed old. The replicas were those of `fd0dd896`. Every order was served, and every audit was clean.

| | Three runs |
| --- | --- |
| The slowest order, ms | 214; 193; 356 |
| The longest pause for a restart, ms | 143; 101; 70 |
| The two pauses of the venue's activation together, ms | 119; 92; 232 |

At that commit `bench/failovers-at-the-peak.toml` and `flood` ran once. The killed leader paused orders for under 96 ms, and the eight killed replicas for 101 ms. The slow leader was replaced in 1.9 s, and its backlog took three more seconds, in which 6,512 orders ended as `outcome_unknown`.
When the eight came back, the venue served 35,000 to 51,000 of 80,000 orders a second for the remaining four seconds. Here they share the others' processors. The venue's leader did not change in `flood`.
