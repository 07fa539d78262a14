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

## With observers, feed servers, paced snapshots and sessions

**On one machine these made the crash worse at first.** Three runs of `6086d7e9` alternated with release 0.4.0, on a host that stole up to 0.8 of a core.

| | 0.4.0 | `6086d7e9` |
| --- | --- | --- |
| Orders served, % | 81.1; 100; 100 | **90.2; 94.5; 93.2** |
| Lock p99, ms | 154; 161; 172 | 142; 112; 143 |
| Its median, ms | 33; 21; 18 | 27; 23; 25 |
| Order p99, ms | 1,012; 194; 142 | 1,016; 297; 578 |
| Slowest seizure, ms | 918; 897; 967 | 1,245; 1,303; 1,229 |
| The product's cores | 15.6; 16.3; 16.2 | 18.3; 18.3; 18.3 |

The venue's replicas fell from 12.5 cores to 10.5, partly since they served less. But eight observers took 3.7, and the feed servers 0.3. The disk gained nothing, since two observers write what five replicas' records did.
Threads then waited for a processor three to four times as long: the leader's signature checks for 0.9 cores against 0.2. Low priority makes those the first to starve, and the leader sheds.

So the observers' priority was tried three ways, in six runs of `773fcc8a`. They are in the order in which they ran.

| Observers | Cores stolen | Served, % | Lock p50; p99, ms | Order p99, ms | Cores that the leader's checks waited for |
| --- | --- | --- | --- | --- | --- |
| Idle priority | 0.7 | 97.5 | 32; 199 | 852 | 0.70 |
| Niceness 19 | 0.1 | 96.6 | 20; 95 | 401 | 0.67 |
| The usual | 0 | 97.9 | 20; 124 | 1,008 | 0.80 |
| Idle priority | 0 | **100** | 15; **64** | 97 | 0.35 |
| Niceness 19 | 0 | 98.0 | 17; 92 | 627 | 0.67 |
| Idle priority | 0 | **100** | 15; **62** | 95 | 0.31 |

Niceness gains little. The likely reason is that Linux wakes a thread at once on a processor that runs only idle tasks, and not on one that runs a nice task. So `tidewater observer --background` takes idle priority, and timed drills use it.
It is off by default, since on a full machine such an observer gets almost no time. This lowers no cost: it only decides who waits. The observers then took 3.1 to 3.3 cores in the crash against 3.7, so they probably fell behind, and the drill counts no catching up after its end.

| In the two quiet runs at idle priority | Mean of all locks, ms | Mean of the slowest 1%, ms |
| --- | --- | --- |
| The trader signs it | 0.6; 0.6 | 9; 5 |
| Its home block is cut | 4.2; 4.2 | 13; 12 |
| That block commits | 3.8; 3.7 | 19; 13 |
| Its proof's block is cut | 2.0; 1.9 | 4; 5 |
| The feed shows the claim | 8.6; 8.6 | 38; 36 |

The median is unchanged, at 4.6 times the limit, and the p99 is 20 times it. The disk's stalls were absent from these two runs, and present in the first.
The leader executed for 0.58 of the time, and waited for a processor for 0.10. Its blocks took 13 ms at p99, and waited 26 ms to start. The product used 20 processors in the crash, and the load 4.7.

With `--background` built in, `b09065c9` alternated with release 0.4.0 on a quiet host. Each failed one run, and the locks' ranges overlap. The third run's shedding was not traced.

| | 0.4.0 | `b09065c9` |
| --- | --- | --- |
| Orders served, % | 90.9; 100; 100 | 99.7; 100; 97.7 |
| Lock p99, ms | 160; 50; 158 | 84; 127; 59 |
| Order p99, ms | 872; 108; 152 | 623; 97; 713 |
| Slowest seizure, ms | 959; 795; 942 | 983; 975; 975 |
| The product's cores | 16.0; 16.6; 16.3 | 19.2; 18.2; 18.8 |

## With short rows, lazy observers and a mended governor

`68657bcd` alternated with release 0.4.0 on a quiet host, which stole at most 0.1 of a core. Each ran its own drill. The newer one [signs more cheaply](cheaper-drill.md), which takes about 9% off a lock's p99 by itself.

| | 0.4.0 | `68657bcd` |
| --- | --- | --- |
| Orders served, % | 91.0; 100; 100 | 100; 99.9; 100 |
| Lock p99, ms | 176; 88; 164 | **42; 48; 43** |
| Its median, ms | 25; 14; 17 | 13; 15; 12 |
| Order p99, ms | 1,008; 88; 414 | 54; 293; 63 |
| Slowest seizure, ms | 1,114; 889; 1,065 | 573; 1,139; 565 |
| The product's cores | 15.6; 16.0; 16.0 | 18.9; 19.1; 18.7 |
| The largest process, MB | 1,794; 2,048; 1,811 | 1,585; 1,678; 1,649 |

| A lock's stage in `68657bcd` | Mean of all locks, ms | Mean of the slowest 1%, ms |
| --- | --- | --- |
| The trader signs it | 0.4; 0.4; 0.4 | 1; 1; 1 |
| Its home block is cut | 3.4; 3.5; 3.3 | 6; 6; 6 |
| That block commits | 3.1; 3.7; 3.0 | 8; 9; 10 |
| Its proof's block is cut | 1.4; 2.3; 1.2 | 7; 9; 6 |
| The feed shows the claim | 6.7; 7.8; 6.6 | 28; 30; 29 |

The disk's stalls are gone: in 0.4.0 the slowest locks waited 39 to 126 ms for their home commit. The drill counts 243 MB/s, and about 110 of the fall from 500 is [a better count](writing-less.md).
Over half of the slowest locks' time is now between their venue block and the feed.
[A finer trace](hashing-ahead.md) found that they meet the cuts at the start of each second.

## What version 7's first fixes cost

`68b6da94` alternated with 0.5.0 on a virtual EPYC whose host was busy. Every audit was clean.

| | 0.5.0 | `68b6da94` |
| --- | --- | --- |
| Cores stolen by the host | 1.1; 4.0; 6.1 | 0.2; 2.4; 5.4 |
| Lock p99, ms | 68; 168; 137 | **877; 235; 196** |
| Its median, ms | 21; 34; 50 | 19; 22; 52 |
| Orders served, % | 100; 87.2; 90.0 | 94.5; 93.1; 79.9 |
| Slowest seizure, s | 1.2; 1.4; 1.4 | 1.8; 1.5; 2.2 |
| Seizures, thousands | 233; 278; 256 | **324; 334; 379** |
| The product's cores | 18.6; 17.1; 16.9 | 17.7; 17.9; 17.1 |

Each new run had a worse tail, and a third more seizures for the same 61,300 accounts. The run of 877 ms had a stall of every ledger.

## Before the work on 0.6.0's speed

One run of `792c70cb`, on 32 threads of a 2.1 GHz Xeon with IFMA whose host stole nothing. A lock took **7.9 ms, and 27.5 at p99,** against the limit of 3.2. An order took 8.5 and 34, and all were served.
The product used 17.0 cores and the drill 3.3. It wrote 264 MB/s, and its largest process had 1,711 MB.

| A lock's stage | Mean of all locks, ms | Mean of the slowest 1%, ms |
| --- | --- | --- |
| The trader signs it | 0.2 | 1.5 |
| Its home block is cut | 2.2 | 4.7 |
| That block commits | 1.9 | 7.2 |
| Its proof's block is cut | 1.1 | 4.6 |
| The feed shows the claim | 3.8 | **21.5** |

So this host is fast enough, and the same code sheds on the slower ones above. `perf record -a` sampled the 14 s from the crash's 28th second, when 23.2 of the 32 processors were busy.

| Work, in cores | The venue's leader | Its four followers | 15 collateral replicas | 8 observers | Others | All |
| --- | --- | --- | --- | --- | --- | --- |
| Checking, hashing and decoding commands | 1.40 | 2.30 | about 0.9 | 0.85 | | **5.5** |
| Replication, signing and the log | 0.42 | 1.14 | about 3.0 | 0.2 | Relays 0.24 | **5.0** |
| Execution | 0.52 | 2.12 | 0.19 | 1.15 | | **4.0** |
| Events: feeds, hashes and records | 0.20 | 0.63 | | 0.62 | Feed servers 0.66 | **2.1** |
| Cuts | 0.23 | 0.94 | 0.55 | 0.17 | | **1.9** |
| The leader's connections and queues | 0.62 | | | | | **0.6** |
| The load and its audit | | | | | 3.77 | 3.8 |

A collateral replica executes short blocks on its main thread, so some of its execution is in the second row. The kernel had 2.4 cores of all this.
The machines compute rather than wait for the disk, so each of the first six rows got its own work.
