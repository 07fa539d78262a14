# Where the time goes

The main job is a lock that becomes usable margin in `cascade`, at full size. All processes and the load share one virtual machine with 32 threads of an AMD EPYC without IFMA, and one disk.
The command is `bench/time-drill.sh cascade 10 38`. Stages of locks cover the whole minute, and threads and replicas' stages the 38 s of the crash.

## The limit

| Needed, one after another | Count | Each, ms | In all, ms |
| --- | --- | --- | --- |
| Syncs: the home ledger's, then the venue's | 2 | 0.7 | 1.4 |
| Hops, each with a wake-up: five to a certificate, two through a relay, and four to the trader | 11 | 0.13 | 1.4 |
| Signatures to make and check, and execution | | | 0.4 |
| **A lock that never queues** | | | **3.2** |

The first two costs were measured earlier on a quiet host of this kind, and the last is an estimate. Blocks must be batched, and the venue's thread is 60% busy, so some queueing cannot be avoided.

## Before observers and paced snapshots

These are three runs of `926b6229`. The host stole at most 0.1 of a core.

| A lock's stage | Mean of all locks, ms | Mean of the slowest 1%, ms | What it waits for |
| --- | --- | --- | --- |
| The trader signs it | 0.6; 0.4; 0.4 | 3; 1; 2 | The load's own threads |
| Its home block is cut | 4.4; 3.6; 3.9 | 9; 5; 9 | The next block, at 165 a second |
| That block commits | 4.5; 5.3; 3.6 | 11; 54; 8 | Three disks |
| Its proof's block is cut | 2.4; 1.9; 1.9 | 7; 4; 6 | Three signatures and a relay |
| The feed shows the claim | 10.1; 8.9; 7.1 | 46; 62; 25 | Three disks, then earlier blocks on the executing thread |
| **Median, and p99** | **17.5; 14.7; 14.4** | **67; 103; 45** | |

So the typical lock takes about five times the limit, and the p99 14 to 32 times. An order took 14 to 18 ms, and 68 to 131 at p99.

| In the third run | Cores computing | Cores waited for | Median and p99 of its stage, ms |
| --- | --- | --- | --- |
| The venue's leader: checking signatures | 1.80 | 0.21 | 4.5; 18 |
| Its connections and queues | 0.67 | 0.35 | 1.6; 18 until proposed |
| Its replication and log | 0.58 | 0.28 | 2.3; 13 |
| Its execution | 0.60 | 0.05 | 0.1; 18 waiting, then 1.6; 9 |
| Its records and cuts | 0.29 | 0.07 | |
| A follower: checking signatures | 0.63 | 0.12 | |
| Its execution | 0.61 | 0.06 | 0.1; 51 waiting, then 1.6; 9 |
| A collateral leader | 0.52 | 0.22 | 6.4; 9 until proposed, then 2.3; 9 to commit |

Stages are rounded up to a histogram's bucket. The product used 17.8 of the 32 processors in the crash, of which 3.3 were in the kernel, with all sending. The load used 5.1. It wrote 483 to 501 MB/s.

**Up to the 90%, a lock waits.** Its own work is about a thirtieth of its time. A quarter is the wait for its home block, and the rest is two commits and the blocks ahead of it.

**The last ones were last for two reasons.**

- **The disk.** In the slow runs a collateral ledger's commits took 51 to 102 ms at p99, against 9, although it has little to do. It shares the disk with the venue's snapshots and records.
- **More work.** Even in the best run, a venue block took 9 ms at p99 and waited 18 to 51 ms to start. Those are the bursts of liquidation, and the cuts.

So the order of work is to write less, to pace cuts and liquidation, and then to shorten the waits for blocks.
