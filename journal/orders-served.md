# Why orders were shed while execution was idle

**Problem.** `cascade` served 92 to 96% of its orders. Late in the crash the leader's executing thread ran for only two thirds of the time, while orders were refused.

**Floor.** At 80,000 orders a second, blocks take half of that thread before the liquidations, and about four fifths at their height. So one thread is enough, if it loses little.

## The trace

`b91d503d` logs why each block ended, and `bench/probe.py` there sums that up. Each row is one run of the first 51 s of `cascade`, with thin LTO, on one machine of 32 threads without IFMA.
No run had helper threads, and every audit was clean. "Host" is the time that the threads waited for other tenants.

| Each row adds to the last | Served, % | Order p99, ms | Lock p99, ms | Blocks a second | Host, s |
| --- | --- | --- | --- | --- | --- |
| Before | 93.1 | 512 | 68 | 283 | 32 |
| The wait of lasting overload doubles when the queue drains | 98.4 | 741 | 72 | 284 | 8 |
| Up to 14 ms of work may wait for execution while orders are late | 97.9 | 1,004 | 68 | 377 | 1 |
| **Blocks are up to 7 ms apart while orders are late** | 100 | 99 | 72 | 247 | 1 |
| Execution, replication, the log and the leader's queues run at niceness -10 | 100 | 99 | 96 | 279 | 3 |

The first row's host was the busiest, so it overstates the second's gain. The second run also went through the priorities below, which the later ones did not.

**Overload kept itself going.** Turns put the whole backlog on the busiest senders, so one of them waits a second while little work is queued. Overload then counts as lasting, and an order may wait only 40 ms, or 10 before a cancel.
But liquidation comes in a burst after each price. Each burst outlasted that wait and shed the queue, the thread idled until the next, and those refusals kept the overload from ending.
From 37 to 46 s, 19,000 to 27,000 orders a second were shed while the thread had no block for 15 to 18% of the time. A queue that empties is not standing, so the wait now doubles each time.

**Short blocks cost the rest.** From 37 to 40 s the same traffic took 83% of the time in short blocks, and 73% in longer ones. With the longer ones no queue grew enough for senders to take turns,
so the leader's own thread also fell from 0.34 cores to 0.27. A deeper window alone gained nothing, as [it had before](timing-version-4.md#what-lost).

Only 1% of blocks ended for want of checked commands, and 4 to 7% for a follower's lag. Both had been suspected.

## When blocks grow

Longer blocks make every wait longer, and so does each wrong estimate. They are worth that only where a block has a cost of its own, for which the governor learns 85 to 240 µs on a real venue.
So the gap grows to 64 times that cost, once 512 blocks have taught it. Simulated blocks have none, so the scripted overloads keep their short blocks, and **do not test the long ones**.

The runs above had a fixed 7 ms in place of this rule, and let a late block make up for more. **The rule that was kept has not been timed by itself at full size.**

The first rule let the gap grow to three commits. There the scripted overloads had blocks of 11 to 12 ms, or 100 ms after a sudden turn to costly orders, against limits of 6 and 45.
An order's answer took up to 87 ms, against 80. A real venue in overload should be expected to do the same.

## Priorities

One run went through these in turn, for about 4 s each, on all five replicas of the venue. The figures are the executing threads' wait for a processor, as a percentage of their running time.

| | Wait |
| --- | --- |
| No change | 13 |
| Checks, records and cuts at `SCHED_BATCH` | 16 |
| All its other threads at `SCHED_BATCH` | 13 |
| Checks, records and cuts at niceness 7 | 16 |
| All its other threads 5 nicer | 14 |
| Execution on one processor, which the replica's other threads avoid | 20 |
| Execution at niceness -10 | 5 |
| The last two together | 7 |

So lowering a replica's own threads does nothing, probably since most that take its processor belong to other processes. Raising execution needs a privilege.
In the table's last run above, the slowest follower's mean lag fell from 46 ms to 5. But the slowest locks then spent 93 ms before their proof, against 28. `5690d72c` raised only execution. It was never shown to serve more orders or to speed a lock, so **it was not kept**.

## Helpers, by idle processors

The [old rule](threads.md#helpers-on-a-full-machine) took the executing thread's wait for a sign of a full machine. That wait was 25 to 29% on a leader's own eight threads, with three idle, and 11 to 19% here. So it was wrong both ways.

A replica now reads the idle time of its processors once a second. A third of the machine counts as shared, and of the idle processors in that third it takes only its own part of the load.
By that arithmetic, such a leader gets three helpers. Here, with 7 of 32 idle, the leader had none in `cascade` or in `worst-day --scale 0.5`. **It has not been run on separate machines.**

## What still binds in `worst-day`

The first 76 s of `worst-day --scale 0.5` ran once, with the doubling wait and the deeper window, but with short blocks. **It failed,** with 82% served, an order p99 of 664 ms and a cancel p99 of 803.
Blocks took 80% of the executing thread before any liquidation, which is 3.2 µs an order, and the machine had too few idle processors for helpers. From 60 s on it served 133,000 orders a second, and then fewer, with the thread idle for 5 to 7%.
A cancel waits behind its signer's earlier orders, and those may wait a second before overload counts as lasting. Shedding them sooner would lose the orders that `cascade` now serves.
