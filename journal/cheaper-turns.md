# Cheaper turns, and shorter blocks in overload

## The problem

`flood` missed its limits on cancels and locks, and `restart-in-crash` its share served. [The guess](restarting-in-a-crash.md#what-binds) for both was the leader's fair queue.
It was right in part for the restart. **In a flood the queue had nothing to do with it:** the tail was the governor's long blocks.

Every run here is at full size on 32 threads of a virtual Xeon with IFMA, built without link-time optimisation. The host took 0.1 cores at most, and every audit was clean.
`74083c1a` logs each block and a sample of commands. `bf44bf36` adds variants, which take turns for a second each, so they share one run's noise.

| At `d884faac` | Result | The leader's `lead` thread |
| --- | --- | --- |
| The first 31 s of `flood` | A cancel **120 ms** at p99, and a lock 99. The slowest locks spent 89 ms between their block and the feed | Ran 0.42 of the time, 0.13 of it in the queue |
| The first 52 s of `restart-in-crash` | 211,000 orders unserved, of the 240,000 allowed | For 3 s it ran 0.54 to 0.61 and waited for a processor for 0.3. The queue took 0.24 |

## Shorter blocks while orders are late

While orders were late, blocks were 7 ms apart, with 14 ms more queued. After each price, orders meet ten times as many makers, and a block that was expected to take 6 ms takes 23.
Four such blocks had been cut by then, so whatever came next waited 90 ms. In a hard crash, blocks of 10 ms alternated with nearly empty ones, since each had to wait out the gap.

These are 11 s of `flood` for each variant. Times are the median and p99 in milliseconds, on the leader.

| Gap; queue, ms | Steps of commands a second | Executing | From a block's cut until it has run | From a cancel's arrival until it has run | The same for an order |
| --- | --- | --- | --- | --- | --- |
| 7; 14, as it was | 286,000 | 0.84 | 23; 81 | 38; 97 | 45; 108 |
| 7; 7 | 280,000 | 0.82 | 19; 68 | 33; 91 | 40; 99 |
| 7; 3 | 267,000 | 0.76 | 15; 60 | 28; 119 | 36; 88 |
| **3; 6, kept** | 277,000 | 0.81 | 12; **40** | 23; **64** | 32; 79 |
| 4; 4 | 269,000 | 0.79 | 12; 39 | 24; 63 | 33; 82 |

The first design shortened them only in lasting overload, since [an earlier trial](why-a-crash-sheds.md#the-first-switches) had found that long blocks help a burst to drain.
Then the same variants ran in a harder `cascade`, of 95,000 orders a second and a slide of 17%, for 11 s each.

| Gap; queue, ms | Commands a second | Executing | From a proof's arrival until it has run | An order |
| --- | --- | --- | --- | --- |
| 7; 14 | 87,000 | 0.64 | 15; 57 | 20; 549 |
| 7; 7 | 85,000 | 0.59 | 14; 54 | 23; 821 |
| 7; 3 | 96,000 | 0.66 | 13; 48 | 21; 530 |
| **3; 6, kept** | 91,000 | 0.65 | 11; **31** | 20; 171 |

A queue outlasts its second, and the variants always came in one order, so only the proofs' column is firm. A proof's arrival is taken to be even over the gap before its block.
It showed no loss. But separate machines [did](worst-day-with-cheaper-roles.md#gaps-of-3-ms), so the gap now follows a commit's time, from 3 to 7 ms. **The cost** is 3% fewer orders served in a flood, and up to twice as many blocks while orders are late.
A host that is short of processors may pay more, and that was not measured. The queue still grows to 20 ms as commands near being refused for want of room.

## The fair queue

`cargo bench -p tidewater-admission` pushes, identifies, serves and sheds a million commands. Its checksum covers their order, and **no change here moved it**.
These are nanoseconds for each command, the best of five, with the versions running side by side on a busy machine.

| | 100 traders, a short queue | 180,000 skewed, short | The same, 150,000 deep | 180,000 even, 150,000 deep |
| --- | --- | --- | --- | --- |
| Before | 550 | 888 | 1,500 | 2,162 |
| Orders wait in a linked list for each time of arrival, where each had an entry in a B-tree | 440 | 781 | 1,178 | 1,961 |
| And a served sender moves within its flow, which knows its payer's place | **319** | **611** | **1,018** | **1,605** |

A served sender used to join its flow again and then leave it. That took four hash lookups, and allocated a B-tree's node.

The floor is about five cache misses that depend on one another, or 500 ns in a deep queue: the sender, its payer, its place in the schedule, and then the command and the one behind it.

| What lost | Result |
| --- | --- |
| Keys of 16 bytes in the schedule, and not 48 (`51be91be`) | From 5% slower to 10% quicker, and virtual time could overflow sooner |
| Looking up a read's senders first, so that their misses overlap | From 7% slower to 12% quicker, with no gain in a deep queue |

## Smaller changes

| Change | Its own gain |
| --- | --- |
| **Windows apply only in lasting overload.** After an outage they refused a busy sender's new orders by what it had been served while liquidation had the thread | In the simulator, a burst that ends with a quicker venue sheds 352 of 4,800 batches, against 627. Not measured on real processes |
| **A command's ticket is made by the thread that decodes it.** The leader's thread missed the cache on each command's instructions to learn its kind | Not measured afterwards. Those misses took 0.011 to 0.020 cores |
| **A gateway starts another batch of checks only once 16 commands wait for each that is running.** Four gateways spent 1.6 cores on checks in `flood`, mostly in batches of one or two | Not measured. It adds no timer, so a batch grows only while an earlier one runs |

## Through gateways

One run of the five variants went through four gateways, with 30 s of overload. It served 26% of orders and **every cancel**, and missed the three limits on times, at 370 to 420 ms.
For four seconds commits took over 100 ms, on the collateral ledgers too, so the shared disk is the likely cause. In the other seconds from the 17th on, a lock's p99 was 43 to 118 ms and an order's 92 to 234.
The gateways took 4.6 cores: 1.6 for checks, 0.6 in the kernel, 0.5 in their runtime, and the rest spread thinly. They still check every batch that the leader then sheds.

## What an order costs the leader

At 80,000 orders a second, `lead` takes 0.34 cores and `connections` 0.32. At 40,000 they take 0.31 and 0.33, and at 4,000 commands a second 0.28 and 0.25.
So **they are mostly not a cost for each order.** They go on blocks, proofs and wake-ups, and orders come in larger batches as they grow more.
The largest items on `lead` are proofs' certificates, at 0.07, and compressing blocks, at 0.03. A quarter of `connections` is the kernel, and no function there has a tenth.

In the first half of `cascade`, the oldest order of a batch waits 1.1 ms for its check, 3.1 in it and 1.0 for its block. The check includes a follower's, and its round trip.
Smaller batches would shorten it, at a higher cost for each signature, and were not tried. An order's p99 comes from the last ten seconds of the slide, where execution is full.

## What is left

Both drills passed as written at `6e4fec3e`, once each. In `flood` a cancel took 64 ms at p99 and a lock 43, with 28% served. `restart-in-crash` served 98.5%, with an outage of 2.4 s.

- **Matching after a price surprises the governor.** Blocks that are already cut keep their old estimates. Pricing them again as costs are learned would close the window sooner, and was not tried.
- **A quiet account beside 10,000 fresh keys waits 36 simulated ms on average,** and its test allows 50. That test's runtime is not seeded, so its runs differ.
  While the venue's followers got the log in batches, the mean was 40 and 2 runs of 40 failed. Without them, the longest two of 412 took exactly 50 ms.
- **A restart's share served** has only the cheaper queue and the windows to gain from here. For a second after the outage, liquidation has most of the executing thread, and only 47,000 commands run.

Executing a block while it replicates was not built. In a flood a commit takes 2 to 3 ms, and it already overlaps the execution of the block before.
