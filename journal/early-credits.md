# Credits that wait for no follower

[Feed servers](feed-servers.md) have since replaced this.

**Problem.** In `cascade`, the slowest locks waited longest for their feeds. A client reads [two followers](path-of-a-lock.md), and at times both are behind in executing.
At p99, a block was executed 27 ms after its cut on the quickest replica, but 40 ms after on the leader, and 114 ms after on the slowest follower.

## Options

| Option | Outcome |
| --- | --- |
| Read all five replicas | Not built. Each copy of the feeds costs the replicas and the drill 0.35 cores, and the leader's load would grow with the gateways |
| A stream of credits alone | Not built. It would overtake the account's earlier events, and busy accounts send many of the locks |
| Announce a credit when its proof commits | Not built. Only execution knows whether a claim gives credit |
| **A follower that is behind gets the credited accounts' updates from its leader** | Chosen. Feeds stay in order, and no client or gateway changes |

The follower names its last executed block and its last committed one. If the leader holds that very block, and has executed two more, it answers with each
credited account's updates since then. The follower passes on only those that leave no gap, and skips them when it executes their blocks. A feed thus rests on
the leader's word too, as a receipt does. An independent reading found that the first version took such updates from any peer and for any block, so one liar could have
silenced every feed. They now count only from the leader, and only for blocks that the follower knows to be committed.

## The trace

Commit `d59026e3` logs each stage of each block, and its `bench/trace.py` joins the logs. Each column is one run of the first 46 s of `cascade`, at full size, on 32 threads
without IFMA. Every audit was clean. The stages are means in milliseconds, for the locks between p98 and p99.8 of one of the drill's seven senders.

| | Before | Only the leader answers | All answer; one copy of each feed | Only the leader; one copy; slices of 0.4 ms | All; one copy; those slices; a home gap of 3 ms; a queue of 10 ms |
| --- | --- | --- | --- | --- | --- |
| **Lock p50; p99, of all senders** | 24; **81** | 21; 124 | 22; **67** | 23; 137 | 20; 71 |
| Until it is signed | 4 | 2 | 5 | 1 | 12 |
| Until its block is cut | 10 | 7 | 11 | 7 | 13 |
| That block's commit | 4 | **40** | 6 | **45** | 4 |
| Certificate, relay and check | 8 | 7 | 8 | 7 | 9 |
| Until the proof's block is cut | 4 | 3 | 3 | 3 | 3 |
| That block's commit | 6 | **39** | 9 | **44** | 8 |
| Its wait and execution at the leader | 14 | 28 | 18 | 27 | 15 |
| From then until a feed is sent it | **20** | -4 | -2 | 0 | -1 |
| Until the sender has read it | 9 | 4 | 7 | 3 | 18 |
| From the cut to a feed, at p99 | **50** | 66 | **30** | 78 | 31 |
| That, less the quickest replica's execution | 23 | 4 | 6 | 9 | 4 |
| Orders served, % | 94.2 | 97.4 | 97.3 | 96.4 | 93.0 |
| Cores of replicas and relays | 18.4 | 18.0 | 18.3 | 17.9 | 18.5 |

The wait for a slow follower is gone in every run. The leader's answers cost the five threads for replication 0.15 cores in all.

The second column was kept, though its run met a slow disk, so **its own gain in a lock's p99 was not measured.** A follower now also asks only once a block has waited 5 ms, to save notes.

## What lost

| Option | Why |
| --- | --- |
| Answers from all peers | They saved the slowest locks about 2 ms more, for three times the processor time. And any one faulty replica could then spoil every feed |
| One copy of each feed | The leader cannot help a follower that has stopped altogether, and fills gain by the second copy too |
| Slices of 0.4 ms for the threads on a lock's path | Their waits for a processor fell by up to a half, and no stage was clearly shorter |
| A home gap of 3 ms, not 6 | It saved 1.8 ms on average and nothing at that stage's p99, for over a core |
| A queue of 10 ms for execution, not 20 | The wait for execution stayed at 29 ms at p99, and fewer orders were served. So blocks that overrun probably make that wait |

## What binds now

- **The shared disk, in some runs.** From 38 s on, in the second and fourth runs, commits took 40 to 50 ms at home and at the venue alike, early in each second.
  That is when all twenty replicas make and write their cuts. The disk itself was not traced.
- **The start of each second,** in the other runs too. In the third, 81% of the slowest 1% had their proof's block in its first 200 ms.
- **The drill's senders.** A lock waits four times for a thread that is running or runnable for 72% of the time. That is a third of the slowest locks' time, or more.

## A restart

One run of `restart-in-crash` had the same trace. Its outage was 3.3 s, and its commits had been slow before the kill. Nothing was changed for it.

| Seconds after the kill | |
| --- | --- |
| The processes start | 1.02 |
| The folders are open | 1.27 |
| The snapshots are loaded, and the state is prepared | 1.83 |
| A leader has committed the log | 1.92 |
| Its 422 blocks have run again, on three to five threads | 3.2 |

Those blocks ran at 2.9 ms each or slower, although the five replicas had the machine almost to themselves. Even with no log to run, the outage would be 2 s.
