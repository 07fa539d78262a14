# Hashing ahead of the cut

In `cascade` a lock's p99 was [42 to 48 ms](where-the-time-goes.md), against a goal of 30. Two changes took about 13% and 7% off it. **The goal is still missed,** as are those for orders, the disk and the cores.

All figures are from twelve full-size runs on 32 threads of a virtual EPYC without IFMA. Their audits were clean, every order was served, and the host stole at most 0.1 of a core.

## The trace

`f53ef190` logs each lock, block and cut, and `bench/probe.py` there joins them. In two runs with no switch on, the p99 was 52 and 43 ms.

- **Of the slowest 1% of locks, 78 and 96% were due between 25 ms before a second and 125 ms into it.** Most were in the second half of the crash.
- **At that moment twenty replicas hash their changes.** Each collateral replica takes 21 ms of processor time, and each of the venue's 155.
- **The machine has no room for that.** It had 62 to 73 runnable threads in a second's first 40 ms, and about 40 in its second half, the observers' included.
- **So every stage slows,** and none stands out. The first block of a second spends only 1.4 ms on beginning the cut.

| A lock's stage, mean ms | All locks | The slowest 1% | The slowest 1%, with passes on the collateral ledgers |
| --- | --- | --- | --- |
| The trader signs it | 0.4 | 1.6 | 0.8 |
| Its home block is cut | 3.4 | 6.4 | 5.2 |
| Its receipt comes | 3.1 | 10.7 | 6.0 |
| Its proof's block is cut | 1.7 | 6.2 | 5.5 |
| That block commits at a follower, and is checked | 2.4 | 6.1 | 5.0 |
| Earlier blocks execute | 0.6 | 5.4 | 2.6 |
| It executes | 1.4 | 5.7 | 5.2 |
| Its events are encoded, and reach a feed server | 0.7 | 3.9 | 3.0 |
| The drill reads them | 1.0 | 4.8 | 4.9 |
| **The run's p99** | | **43** | **34** |

These are the quieter run of each pair. The others had 52 and 46 ms, while the host kept their processors waiting for 11 and 19 s in all. The pairs ran half an hour apart, so only the next section compares them fairly.

## The designs

Each switch was drawn at random for each second. The logarithm of each second's p99 was then fitted to the switches, the run and the part of the crash. Each table has 152 seconds from four runs.
A standard error is about 3% for locks and 4% for orders in the first table, and 2% and 3% in the second. That takes the seconds as independent, which a long queue breaks.

| In `f53ef190`, change in % | Lock p50 | Lock p99 | Order p99 | Outcome |
| --- | --- | --- | --- | --- |
| **Each collateral replica hashes its changes early, at its own moment** | −1 | **−13** | −17 | Built |
| Each makes its cut late, 0.28 to 0.56 s into the second | −2 | −17 | −23 | A bound: its states are 0.43 s older |
| The threads that hash cuts and effects have idle priority | −3 | −14 | −21 | See below |
| Collateral blocks are 3.5 ms apart, not 6 | +4 | +12 | +22 | Worse |
| Scheduler slices of 0.3 ms for threads that do no bulk work | +4 | +9 | 0 | Worse |
| The venue's gaps do not grow with its commits | −2 | −1 | −5 | No clear gain |
| Background work fills 55% of a block, not 80% | +2 | −1 | −1 | No gain |
| The governor's queue is 1.5 ms | 0 | +3 | +4 | No gain |

| In `84d84e3e`, on top of the first row above | Lock p50 | Lock p99 | Order p99 | Outcome |
| --- | --- | --- | --- | --- |
| **The venue's replicas hash early too** | −1 | **−7** | −6 | Built |
| Idle priority for the venue's cuts | −2 | −6 | −4 | Its states are about 70 ms older |
| The same for the collateral ledgers' cuts | +1 | +2 | −2 | No gain now |
| The same for hashing effects | 0 | 0 | −3 | No gain |
| Slices of 20 ms for bulk work, so that other threads preempt it | 0 | −3 | +3 | No clear gain |
| A block with a proof holds 1.3 gaps of work, not 2 | −2 | −3 | −2 | No clear gain |
| The venue's gaps are 1.4 commits, up to 3.5 ms | +8 | −2 | −6 | No clear gain |
| Collateral blocks are 8.5 ms apart | +7 | +2 | −11 | Orders gain, and the typical lock pays |

- **The wrong guess was that shorter waits would help.** More blocks cost more processor time than they save, and the gaps are already near their best for locks.
- **Idle priority was not built.** On a full machine such a thread gets almost no time, so no state would be certified or saved. An unprivileged thread cannot leave that priority either.
- **A different phase for each ledger's cut was not built.** The late cut bounds its gain at a few points more than a pass. It needs a new version of the rules, and [lengthens statements](pacing-snapshots.md).

## What was built

An early pass is a cut that is only hashed, and whose hash is told to nobody. It uses the code that certifies a quiet ledger. So the same blocks are certified and saved, with the same hashes, and a rolling upgrade needs nothing.
The venue's five begin theirs 0.42 to 0.78 s into the second, and fifteen collateral replicas 0.66 to 0.94 s. [An earlier attempt](pacing-snapshots.md) lost with four passes a second, on all replicas at once.

| Means in the crash, ms | Without a pass | With one |
| --- | --- | --- |
| A collateral replica's processor time for the cut, and for the pass | 21 | 9 and 16 |
| From its cut's block until the state is hashed | 36 | 17 |
| A venue replica's processor time | 148 to 176 | 113 to 128, and 83 to 98 |
| From its cut's block until the state is hashed | 212 to 293 | 133 to 191 |

So certified states come sooner, for about 0.35 cores in all. The rows of a pass are kept until the cut saves them. That memory was not measured, nor was the executing thread's extra copying.

A replica makes no pass if its last cut was late, as it is when execution has no idle time, or while it drains a backlog. **Those conditions came after the timed runs, and no whole run has had both kinds of pass.**
From the run that had 34 ms, the estimate is 31 to 32 on a quiet host.

## What binds

**Locks: processors.** Late in the crash the machine runs about 24 cores of work on 32 threads. In the run that had 34 ms, 87% of the slowest locks came between 35 and 45 s, and over half were still in a second's first 175 ms.
A lock wakes more than ten threads in turn, and each may wait for a processor. Nearly 6 of the slowest locks' 38 ms are the drill's own signing and reading.

| Threads, from 30 to 50 s of that run | Cores | Cores waited for |
| --- | --- | --- |
| The collateral replicas | 5.1 | 2.8 |
| The venue's signature checks and decoding | 4.3 | 0.7 |
| Its execution | 3.0 | 0.3 |
| Its replication and logs | 1.8 | 1.3 |
| Its connections, queues, feeds and hashes of effects | 1.7 | 0.7 |
| Its cuts | 0.8 | 0.1 |
| Observers, at idle priority | 2.7 | 4.5 |
| Feed servers | 0.4 | 0.2 |
| The drill | 3.9 | 1.0 |

Kinds of thread under 0.08 cores are left out.

**Cores: 18.3 to 19.8, against 10.** Execution and signatures alone are 7.3 at the venue. The largest cost that could go is the collateral ledgers' cost for each block.
In a profile at a tenth of the size, the replicas' main threads were flat: only signatures and switching threads had over 2%. Blocks 8.5 ms apart and longer gaps at the venue, each on half the time, saved about half a core.

**Orders: 40 and 63 ms in the two runs with collateral passes, against 25.** In the first, the slowest 1% spent 24 ms before their block was cut, 6 on its commit, 4 behind other blocks, 7 executing and 3 being answered.
The typical order spent 8 of its 14 before the cut. That stage has the drill's signing, two replicas' checks and the governor's window, and the trace does not divide it.
The slowest come in the same seconds as the slowest locks, when a block may hold 800 commands and 550 steps of liquidation, and take 9 ms. Of the switches above, only those that moved or saved processor time helped.

**The disk: 239 to 249 MB/s in all twelve runs, against 150.** No switch here was meant to change it, and no new design was tried. [Writing less](writing-less.md) has the trace and the designs.
By its table, removing the observers' writes altogether would leave about 157. So the goal needs both smaller records and smaller logs or parts, and each of those is a new format.

## The built form

`e7f807cb` ran `cascade` three times. The lock's p99 was 208 ms with 5.9 cores stolen, 59 with 1.1, and 32.5 with none. Release 0.4.0 ran in turn with it, but a slip in the script lost its figures.

| Late crash, µs an order with the frame | Version 5 | Version 6 |
| --- | --- | --- |
| One thread | 2.47; 2.44; 2.41 | 1.82; 1.79; 1.79 |
| Four | 1.55; 1.56; 1.52 | 1.20; 1.21; 1.13 |

That benchmark ran just after the quiet drill. Each version replays what the same generator made for it.

These are the three drills of `e7f807cb`. The first failed.

| | Three runs | Goal |
| --- | --- | --- |
| Cores stolen by the host | 5.9; 1.1; 0 | |
| **From a lock to usable margin, p99, ms** | **208; 59; 32.5** | 30 |
| Its median, ms | 66; 19; 11.5 | |
| Orders served, % | 73.7; 100; 100 | 99.9 |
| `order_p99`, ms | 1,065; 78; 41 | 25 |
| `cancel_p99`, ms | 1,028; 67; 34 | |
| `seizure_max`, ms | 1,442; 643; 557 | 750 |
| Cores of all of the product's processes | 17.3; 18.2; 18.5 | 10 |
| Cores of the drill and its audit | 3.6; 3.3; 3.2 | 3 |
| Written to disk, MB/s | 187; 242; 255 | 150 |
| The largest process's peak memory, MB | 1,610; 1,654; 1,715 | 800 |

`1fe76181` then ran in turn with release 0.4.0, each with its own drill, on a host that took some cores. Every audit was clean.

| | 0.4.0 | `1fe76181` |
| --- | --- | --- |
| Runs that pass | 0 of 3 | 1 of 3 |
| Seconds of a core stolen, loading included | 229; 48; 43 | 223; 35; 111 |
| Orders served, % | 66.6; 94.8; 81.5 | 98.9; 100; 98.9 |
| Lock p99, ms | 279; 322; 253 | 99; 67; 713 |
| Order p99, ms | 1,024; 1,016; 1,024 | 909; 56; 971 |

In the last run the slowest locks waited 402 ms for their home commit and 389 for the feed. That was not traced.
