# Shards and threads

## The problem

[`worst-day` fills more than one thread](worst-day-traffic.md). The goal was to execute it on six threads in a third of the time that version 3 needs on one, with `cascade`'s small blocks
no slower on one. Replicas have different machines, so no result, stored row or hash may depend on the number of threads or shards. The rules may hold no `unsafe`.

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

**The runner** is rayon's pool, with the executing thread as a member. Tasks are dealt out in runs, two for each thread, and a thread that finishes takes the others'.
A block gets a thread for each 150 µs that recent blocks of its size took. The count is capped by what helpers have lately gained, which finds a full machine with no setting.

## How it is checked

Every test of the venue runs on three shards, out of order. The five simulated replicas have 1, 2, 3, 7 and 64, and compare their hashes. A seeded test compares events, states and cuts on
1, 2, 3 and 7 real threads, each with 2, 5 and 64 shards. At full size the benchmark printed the same digest on 1, 2, 4 and 6 threads.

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
  146 s on six threads against 153 on one. I did not find whether slow wake-ups or the host's own load set it off. Measuring the gain needs no such theory.
- **A table of orders that markets borrow row by row,** with a lock in each row, was dropped unbuilt once orders moved into their accounts' rows.

I guessed that the barriers would cost most. They cost under 5% of a block. I also profiled builds without LTO for too long, in which small functions looked dear.

## Loading a million accounts

`cargo bench -p tidewater-venue -- loading` reads sixteen cuts of 837 MB from memory, on the same busy host. It leaves out the certified records.

| Run | Rows, s | Indexes and books, s | Alarms, s | First block, ms |
| --- | --- | --- | --- | --- |
| Into new memory | 1.36 | 0.58 | 0.07 | 2.1 |
| Twice more | 0.42, 0.35 | 0.62, 0.49 | 0.07, 0.07 | 2.0, 1.5 |

Alarms are now armed on six threads, with their rows fetched ahead.
