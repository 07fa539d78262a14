# Shards and threads

## The problem

[`worst-day` fills more than one thread](worst-day-traffic.md). The goal was to execute it on six threads in a third of the time that version 3 needs on one, with `cascade`'s small blocks
no slower on one. Replicas have different machines, so no result, stored row or hash may depend on the number of threads or shards. The rules may hold no `unsafe`.

**Both goals were missed.** Six threads are 1.3 times as fast as version 3 in blocks of 1 ms, and 1.8 times in blocks of 4 ms. On one thread `cascade` is 10 to 13% slower.

## What was built

**A shard is a run of one phase's work,** sorted by account and cut by its steps. It borrows the rows from its first account to its last, with `split_at_mut`.
Three fifths of `worst-day`'s orders come from 512 neighbouring rows, so fixed ranges would have left most threads idle. Markets are cut in the same way.

| What all accounts share | What a shard does |
| --- | --- |
| Dirty bits, and the old rows that readers are owed | Lists its first writes, and encodes or clones the old rows |
| Queues | Notes its changes, which are made after the phase. They wait even with one shard, so a rule cannot tell |
| Sums over accounts | Starts from a copy, and hands back the difference |
| The indexes of liens and seizures | Lists its changes. Its scope cannot read them |
| Alarms | Writes its own, which are relaxed atomics. They decide no result |
| Each asset's totals | Keeps a journal |
| Events and messages | Has lists of its own, which are joined in order |

Three rules read a running total.

- **Seizures' ids and the budget.** Shards plan, the caller numbers the plans that the budget pays for, and shards issue them. The plan at which the budget ends is made again. Ids are as if accounts had taken turns.
- **The room under a supply cap.** Locks go to shards only if they would all fit even with every holder's reserve full. Otherwise they run in their order of arrival.
- **The search for breaches** covers all that its budget could pay for, and is then charged as before.

So users see one change: the events of a batch of locks, results or ageing claims are in order of account. Releases stay serial, since each may read the fund's value. They are 1.4% of the work.

**The runner** is rayon's pool, with the executing thread as a member. Tasks are dealt out in runs, two for each thread (now [up to eight](#four-threads-on-a-quiet-machine)), and a thread that finishes takes the others'.
A block gets a thread for each 150 µs that it should take alone, and no helper below 600 µs. Two checks need no setting. The count falls if helpers start late or stall. And every sixteenth
large block runs alone as a control: unless the others are a fifth faster, helpers rest for 3 s.

## How it is checked

Every test of the venue runs on three shards, out of order. The five simulated replicas have 1, 2, 3, 7 and 64, and compare their hashes. A seeded test compares events, states and cuts on
1, 2, 3 and 7 real threads, each with 2, 5 and 64 shards. At full size the benchmark printed the same digest on 1, 2, 4 and 6 threads.

## Results

These are of `62810dc6` with thin LTO, on a virtual EPYC of 32 threads that ran nothing else. The rows ran at the same time, on cores of their own, **once each**.
The command is `cargo bench -p tidewater-venue -- worst-day threads=N [ms=4] [v3]`. Times are by the clock, for 37.75 million orders, and leave out the ledger's frame.
Version 3 is the frozen rules on today's tables. It seizes more often, so it gets the same traffic but does not do quite the same work.

| Rules | Threads | Block, ms | Blocks and cuts, s | Speed | Before the breaches, µs an order | In the crash | Helpers' processor time, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Version 3 | 1 | 1 | 114.3 | 1 | 1.86 | 3.03 | |
| Version 4 | 1 | 1 | 120.9 | 0.95 | 1.95 | 3.15 | |
| | 2 | 1 | 107.1 | 1.07 | 1.67 | 2.85 | 57 |
| | 4 | 1 | 91.7 | 1.25 | 1.35 | 2.39 | 250 |
| | 6 | 1 | 89.3 | **1.28** | 1.25 | 2.30 | 405 |
| Version 3 | 1 | 4 | 113.9 | 1 | 1.72 | 3.09 | |
| Version 4 | 6 | 4 | 62.4 | **1.82** | 0.83 | 1.66 | 336 |

The crash allows 2 µs an order. Six threads meet that only in the longer blocks, and before the frame is counted. They take about four times the processor time, much of it spinning.

| Other cases, s | Without | With |
| --- | --- | --- |
| Version 4 in `cascade` on one thread, three times in turn | 17.7, 20.3, 18.9 | 19.7, 22.9, 20.8 |
| Six threads each for five venues on seven cores, at scale 0.2 with `ms=5` | 18.6 to 19.5 | 20.2 to 21.5, and 6 to 26 of helpers |

So a full machine still loses 9%, although its helpers mostly rest. The two groups ran on different cores, which may explain a part. The controls have not been timed on a whole cluster.

## What binds

This is from timers in the runner and profiles of the caller, in a shorter crash on a busy host. A block of 500 orders took 0.90 ms on six threads, and 1.16 on one.

- **Serial work is 0.37 ms of it.** No part is large: joining events, sorting and dividing jobs, finding accounts by key, releases, posting journals, and phases too small to divide. It falls to 0.18 ms for the same traffic in blocks of 4 ms.
- **Tasks slow each other.** They add up to about 1.9 ms, which is twice what the same work takes on one thread. Requests, events and busy accounts move between cores in every phase. The profile shows that spread over all functions.
  The host's cores may not share a cache, which I could not see from the virtual machine.
- **Tasks are uneven.** Admission and matching each take about 1.4 times their tasks' sum divided by six.

The review's prototype reached three times, but it did not time routing or merge events, and its blocks had 1,600 orders. I would next keep events in their shards' lists all the way to the feeds,
and keep each busy account and market on one thread from block to block.

## Each step

These are single runs of six seconds of a full-size crash, in blocks of 500 orders, on an EPYC of 32 threads with a load of 20 to 130 and without LTO. The serial share is from a profile of the caller.

| Step | Before | After |
| --- | --- | --- |
| Phases, the search, reviews, messages and seizures on six threads (`5622a8c0`) | 4.13 µs an order on one thread | 4.11 |
| Copying a cut's rows on the threads | 131 ms a cut | 33 |
| Helpers stay awake through a block, and sleep outside the pool (`e0344faa`) | 2.59 µs on one thread, side by side | 1.82 |
| Passing over the markets only when a price or funding could change | 1.8% of the work, all serial | Under 0.3% |
| The calendar and the totals by owner on a helper, beside the block | Messages were 9.3% serial | 4% |
| Blocks of 4 ms in place of 1 | 0.90 ms for each ms of traffic | 0.63 |
| Encoding an owed row in its shard, in place of a clone | `cascade` at 0.5 on one thread: 10.56 and 9.30 s | 10.60 and 9.34. It was kept since it also takes that work off the caller |

A phase starts its first helper in 1.3 µs and ends 0.7 µs after its last task. The first phase of a block waits about 20 µs more, for sleeping helpers.

## What lost

- **Letting the pool put helpers to sleep (`5622a8c0`).** They spun for 100 µs after a task, which is less than the longest task or the serial work between phases. So they slept within blocks, and every job that was queued woke one more.
  A fifth of all samples were in the scheduler, and six threads gained nothing. Now each helper runs one job for life, and parks itself.
- **Judging free cores by the time that helpers waited (`7b4371ba`).** It compared their processor time with the time since they were called. On an idle virtual machine it gave them up for most of the run:
  146 s on six threads against 153 on one. I did not find whether slow wake-ups or the host's own load set it off.
- **Judging them by their tasks' times alone, with helpers for every block over 300 µs (`c6060c37`).** Tasks that slow each other add up to more, which looked like a gain. In `cascade`, with all 20 replicas on one machine, helpers took
  3 cores and the executing threads were hardly relieved. That is why there are controls.
- **A table of orders that markets borrow row by row,** with a lock in each row, was dropped unbuilt once orders moved into their accounts' rows.

I guessed that the barriers would cost most. They cost about 5% of a block. I also profiled builds without LTO for too long, in which small functions looked dear.

## Helpers on a full machine

The controls did not keep helpers off a full machine. In `cascade`, with all 20 replicas on 32 threads, they took 1.45 cores and spun for two thirds of that. These are its first 51 s, once each.

| | Served, % | Lock p50; p99, ms | Cores |
| --- | --- | --- | --- |
| With helpers (`67a2f299`) | 80.7 | 39; 119 | 19.1 |
| With none (`2a9d13c9`) | 88.8 | 23; 111 | 17.9 |

A control shows only whether this replica's blocks get shorter, and not what the other threads lose. Helpers also ran where nothing needed them. The benchmark's `cascade` fills under half of one thread, and
with `threads=8 ms=4` they took 78 s to shorten its blocks from 15.0 s to 14.1. So they now have two more conditions.

- **The thread would be over half full without them,** or the replica is behind, or one block should take 4 ms. The benchmark runs its blocks back to back, so it counts as behind.
- **The thread waits for a processor for under a tenth of the time that it runs,** by the kernel's `schedstat`. In those runs it waited for 28 to 33% without helpers, and 35 to 42% with them.
  Once they are at work the limit is a quarter, since they cause some waiting even where they gain. A machine where they cause more has them for three quarters of the time.

That second condition has since been replaced with [a count of idle processors](orders-served.md#helpers-by-idle-processors).

## Loading a million accounts

`cargo bench -p tidewater-venue -- loading` reads sixteen cuts of 837 MB from memory, on the same busy host. It leaves out the certified records.

| Run | Rows, s | Indexes and books, s | Alarms, s | First block, ms |
| --- | --- | --- | --- | --- |
| Into new memory | 1.36 | 0.58 | 0.07 | 2.1 |
| Twice more | 0.42, 0.35 | 0.62, 0.49 | 0.07, 0.07 | 2.0, 1.5 |

Alarms are now armed on six threads, with their rows fetched ahead.

## One rule in place of five

With a machine for each replica, the leader often executed on one thread while three of its eight were idle. Three controllers could each take its helpers away: the controls, the tasks' gain, and the count of idle processors.
That count also took stolen time for a neighbour's. The busiest replica tripped them first, and it was the one that needed help.

Now, while one thread would be over half full, a block gets a thread for each 150 µs of its work, up to one for each core that **other processes** leave. A core is taken as two processors.
So a machine of eight gives four threads to leader and follower alike, and a machine that others fill by half gives none. `blocks_alone_total` says why a block had none.

| `cascade` on one machine, three pairs | Five rules, `926b6229` | One rule, `cf8f149c` |
| --- | --- | --- |
| The product's cores | 17.1; 16.4; 16.5 | 16.1; 16.0; 15.9 |
| Slowest seizure, ms | 987; 852; 807 | 1,049; 909; 868 |
| Lock p99, ms | 67; 103; 45 | 172; 142; 115 |
| A collateral ledger's commit, p99, ms | 13; 51; 9 | 102; 72; 51 |

The locks were slower in all three pairs. A collateral ledger has no helpers, and its commits were slower by as much, so the disk is the likely cause. That is not proven.
The slowest seizure is about 60 ms later, which may be real: the old rules sometimes lent helpers to the burst of 20,000 breaches. The rule has not been timed on separate machines.

A rule that was dropped on paper gave just enough threads to keep each half full. A leader sheds orders until its thread is about three quarters full, so it would settle on two threads, which gain under a tenth.

## Four threads on a quiet machine

These are [`worst-day`'s late crash](shorter-paths.md#on-a-quiet-machine) at `2f2eeccb2`, which has a switch for each row and timers in the runner. Times include the frame and cuts. *Filled* is the tasks' time over four times their phases'.

| Three runs each | µs an order | Filled, % | Helpers' processor time, s |
| --- | --- | --- | --- |
| Blocks of 2 ms, two shards a thread | 1.75, 1.47, 1.48 | 68, 72, 72 | 17.7, 15.7, 16.2 |
| Up to eight, of 32 steps or more | 1.47, 1.46, 1.54 | 74, 78, 78 | 15.2, 16.3, 16.9 |
| Two, and helpers that never sleep | 1.74, 1.57, 1.41 | 69, 73, 74 | 19.1, 18.6, 17.5 |
| Blocks of 10 ms, two shards a thread | 1.27, 1.10, 1.18 | 68, 76, 76 | 11.7, 11.1, 11.5 |
| Up to eight, of 64 steps or more | 1.14, 1.08, 1.23 | 79, 83, 82 | 11.1, 10.9, 11.9 |

- **Helpers that never sleep gained nothing,** so they were not kept. The benchmark runs its blocks nearly back to back, so this says little about a replica with gaps.
- **Shards of 64 steps were kept.** They fill phases better in every run, and shortened the worst run, but the median gains only 3%, which is within the range. That size was not timed in blocks of 2 ms.
- **What binds.** In blocks of 2 ms, 0.51 µs of 1.47 is serial, frame and cuts included. The tasks add up to 2.8, which is 0.7 for each thread, and waiting for the last of them adds 0.27.
  In a profile of the caller on a busy host, no serial piece had over 1.2% of its samples. So 1 µs needs both a third less serial work and a third less in the tasks.
