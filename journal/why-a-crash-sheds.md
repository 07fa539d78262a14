# Why a crash sheds, and what slows its last locks

**Problem.** One run of `cascade` in three shed orders while execution averaged 60% busy, and a lock's p99 was 60 to 130 ms. The guess was that the leader's signature checks starved, since they run at low priority.
**That guess was wrong.**

## The method

Commit `6853ef2e` logs each block's cut, commit, check and execution on every replica, and each lock's stages. Its `bench/experiment.py` runs the first 51 s of `cascade` at full size,
on 32 threads of a virtual EPYC without IFMA. Whole runs differ too much to compare. So every switch is drawn at random for each second, all at once, and the logarithm of each second's figure
is fitted to the switches, the run and the time in the crash. A queue outlasts its second, so the fit's own error is too low. Switches that can hardly matter moved a p99 by up to 10%.

## The crash, second by second

This is one run of `edba49a6` with no switch on.

| Seconds | Lock p50; p99, ms | Order p50; p99 | Background steps a second | The leader executes, % | Commit, ms | The quorum's lag at p99, ms | Most orders waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 to 14 | 14; 32 | 14; 49 | 16,000 | 49 | 2.5 | 2 | 1,700 |
| 25, the breach | 22; 55 | 28; 57 | 90,000 | 61 | 3.6 | 10 | 2,400 |
| 28 to 31 | 14; 37 | 14; 50 | 40,000 | 51 | 2.5 | 1 | 2,200 |
| 34 to 37 | 29; 73 | 42; 96 | 79,000 | 67 | 4.0 | 5 | 4,900 |
| 40 to 43 | 45; 122 | 140; 1,003 | 91,000 | 75 | 6.7 | 32 | 26,600 |
| 43 to 46 | 48; 135 | 169; 1,050 | 81,000 | 71 | 7.5 | 32 | 47,600 |
| 46 to 50 | 37; 640 | 41; 973 | 16,000 | 41 | 17 | 5 | 33,500 |

- **It sheds because execution is full, for ten seconds.** The average over the crash hid that. Copying rows for cuts is not counted as execution, and was a fifth to a quarter of what the leader's blocks waited for.
  Followers are as full, so their lag closes the window. Thousands of orders wait that are already checked.
- **The busiest traders are then shed.** Once senders take turns, they wait the whole second that is allowed, while the median order waits 170 ms.
- **Commits stalled** after second 43 in three runs of four, at home too, so the disk is the likely cause.
- **Slow locks come at the turn of each second,** when every process begins its cut. In three runs of four, the first tenth of the second had the most of the slowest 1%, and in one it had 44%.

## The first switches

These are changes in percent, from 195 seconds of five runs.

| Switch | Lock p50 | Lock p99 | Order p50 | Order p99 | Processor time | Kept |
| --- | --- | --- | --- | --- | --- | --- |
| Trades are checked at normal priority | +3 | +4 | +9 | +11 | +0.2 | No |
| Collateral blocks 3 ms apart, and not up to 6 | **+14** | **+26** | +26 | +17 | +2.0 | No |
| A proof's block after 1 ms, however slow commits are | +4 | +6 | +10 | +13 | +0.1 | No |
| No gap between batches of trades | +6 | +8 | +6 | +5 | +0.2 | No |
| The window's queue stays at 3 ms | -6 | -4 | +4 | +18 | -0.1 | No |
| No longer gaps while orders are late | -1 | +5 | +9 | +15 | 0 | No |
| Senders take turns after 300 ms, and not 60 | 0 | -1 | -2 | 0 | -0.3 | No |
| Collateral ledgers check a crash's blocks in place | -1 | -4 | 0 | +6 | -0.3 | Yes |
| Scheduler slices of 0.3 ms for the threads that only pass messages | +9 | +11 | +6 | +6 | 0 | No |
| Execution at niceness -5, with such slices | +11 | **+25** | +3 | +6 | -0.1 | No |
| The pools under `SCHED_BATCH` | -9 | -4 | -8 | -9 | +0.8 | No |
| Cuts, snapshots and other upkeep at idle priority | -7 | **-19** | -13 | **-35** | +1.5 | No |

**Every way to wait less for a block lost,** since more blocks take processors from a machine that has none to spare.

Idle priority is not safe as a default. On a full machine such a thread gets a three-hundredth of a processor, it may hold one of the allocator's locks meanwhile, and a process without privileges cannot raise it again.

## Where a collateral replica's time goes

These are shares of the main thread, from call graphs at 2,000 operations a second on a busy Xeon.

| | Leader, % | Follower, % |
| --- | --- | --- |
| Checking signatures in place | 14 | 20 |
| Execution | 10 | 16 |
| openraft's core, without those checks | 8 | 12 |
| Its replication | 5 | |
| Connections to peers, with their system calls | 19 | 19 |
| Connections of traders and relays | 14 | |
| Signing checkpoints | 3 | 4 |

A direct path for appends could take off the 12 or 13% that is openraft's, which is 0.4 cores of the machine's 25. It was not built. Nor were attestations for locks: a block has about 12, and attesting a batch costs as much as checking 20.
Each follower must sign, or a certificate would wait for two chosen followers and not for the quickest two.

A venue follower woke its leading thread twice a block, only to report its progress. That took 0.09 cores and 2,400 wake-ups a second over the four. The report now leaves from the thread that signs.

## A ceiling on steps

On separate machines `worst-day` shed a third of its orders with the leader's thread a quarter idle. It cut 131 blocks a second. While orders are late the gap grows to 7 ms, and a block has 4,096 steps at most,
so no venue could then pass about 540,000 steps a second, background work included. After a full block the gap is now no longer than pacing needs. In the governor's model, with steps of 1 µs, the thread
went from 60% busy to over 95%. **It was not timed on those machines.**

## The second switches

Commit `655ae92b` also has the cheaper search and trading path, rows saved as differences, lazy observers and smaller windows of events. Without any switch, one run served every order with a lock p99 of **46 ms**,
an order p99 of 69, 19.6 cores and 3.6 for the drill, and 1.6 GB for a venue replica. Five runs with random switches had lock p99s of 37, 37, 64, 52 and 37 ms. The run at 64 served 99.2%, while the host took half a core.

| Switch, over 195 seconds | Lock p50 | Lock p99 | Order p50 | Order p99 | Processor time | Kept |
| --- | --- | --- | --- | --- | --- | --- |
| The drill signs [as it did before](cheaper-drill.md#signing-without-a-multiplication) | +5 | +9 | +6 | +12 | **+3.0** | No |
| Batches of trades gather for 3 ms, or up to 256 | -3 | -3 | +8 | +1 | **-2.3** | While 512 checked orders wait |
| Venue blocks 3 ms apart | +5 | 0 | +3 | -4 | -1.7 | No |
| No longer gaps or queue while orders are late | -3 | -4 | +9 | +16 | +1.2 | No |
| Each collateral replica begins its cut at its own moment, 250 to 670 ms late | +3 | -9 | +4 | -15 | 0 | No |
| The thread for cuts rests as long as it works | 0 | -5 | -2 | -6 | +0.1 | No |
| That thread at idle priority | -4 | **-14** | -9 | **-26** | +1.0 | No |

One percent of processor time is about a quarter of a core. Larger batches were timed as always on, and **not in the form that was kept,** which adds nothing to an order's wait.
Late cuts would make the collateral ledgers' certified states that much older. Periods that begin at another moment on each ledger would not, but they need a version of the rules, and were not built.

In one run jemalloc gave back memory after 5 s. Venue replicas peaked at 1,355 to 1,418 MB against about 1,550, and execution took about a tenth longer, so that was not kept.

## The price of a proof

With 150 links the governor expected 1.02 s of execution a second, where 0.40 was real. A proof is priced as its messages and eight more steps, but only messages take the blame for its time.
That is the likely cause, and **it is not fixed.** Two designs made the sum right in the governor's model, and both moved the classes' shares.

| Design | What failed |
| --- | --- |
| A separate cost for certificates (`fdae9bf1`) | It cannot be told from that of messages, and in the model proofs got 59% of their share |
| All of a proof's steps take the blame (`d60c5930`) | Closing a retired ledger's positions got 40% of the thread in the simulator, where it must have 42. Background work is priced by a message's cost too |

## What stands in the way

The goals of 30 ms, 25 ms, 10 cores, 3 cores and 800 MB are all missed.

1. **Cuts at the turn of each second.** Two thirds or more of the slowest locks were due in the first 400 ms of a second. Between seconds 10 and 25 a lock's p99 is 22 to 47 ms.
2. **The last ten seconds of the slide,** where the leader executes for 60 to 76% of the time. A little stolen time then still builds a queue, and the busiest traders are shed.
3. **The way from execution to the trader.** The slowest 1% of locks take 21 to 23 ms from their venue block's cut to the feed in the best runs. The leader has executed 99% of such blocks after 15 to 17.
4. **Signatures,** at 4.2 cores on the venue. The library has no way to hint a point or to keep a key's table, and an order must be checked twice.
5. **Receipts for resends** are unchanged. Their digests alone are 64 MB, and their index 33.
