# The goals that are missed, and why

[Performance](../docs/performance.md) has the current figures. This page is about the goals that are missed [even on a quiet host](quiet-host.md), but for its last section. It is where the time goes in each, what was tried, and what it would take.

## The engine's goals in 0.5.0

The later sections are about earlier releases.

| Goal | The trace, the designs and what binds |
| --- | --- |
| Half of 0.4.0's time in the late crash | [Two attempts at shorter paths](shorter-paths.md), and [a shorter breach](shorter-breaches.md). The count of instructions binds, and [on four threads](threads.md#four-threads-on-a-quiet-machine) so does serial work. A new layout and money in 64 bits were estimated, and not built |
| `cascade`'s orders, on one machine | [A trace, and two sets of switches](why-a-crash-sheds.md). Cuts and the last ten seconds of the slide bind |
| `worst-day`, with a machine for each replica | [Runs before and after the work on the engine](worst-day-with-feed-servers.md). The leader's machine binds |
| `worst-day --scale 0.5` and `fivefold`, on one machine | Neither has a trace of this engine. The last are of [an earlier release](orders-served.md#what-still-binds-in-worst-day) and of [the serial venue](#one-thread) |

## Each stage beside its floor

`bench/stages.py` over 8 s of `steady`, at `0bf6d47`, on a Zen 5 whose host was busy. Times are means in milliseconds, for the
oldest item of each batch or block, so they add up to more than the medians of that run: 5.8 ms for an order and 10.9 for a credit.

| Stage | Collateral ledger | Venue | Floor | The gap is |
| --- | --- | --- | --- | --- |
| Queue | 0.04 | 0.47 | 0 | Waiting for a batch, which makes each signature [less than half as dear](signature-library.md) |
| Checking a command | 0.19 | 0.65 | 0.05, for one alone | The rest of its batch, and two thread wake-ups |
| Checking a proof | 0.07 | 0.09 | About that: three signatures | None |
| Waiting for a block | 4.60 | 1.62 | 0 | The cap on the rate of blocks, [each of which has a price](stages-on-one-machine.md#what-was-changed-for-it) |
| Replication | 1.76 | 1.75 | 0.3, for [one sync](log-storage.md) | Twenty replicas on one disk, and the third fastest of five |
| Waiting for execution, at a follower | 0.08 | 0.67 | 0 | Its own check of the signatures |
| Execution | 0.21 | 0.71 | 0.003, for one order | The other 80 orders of its block |
| Signing | 0.55 | 1.41 | 0.1, for a signature and a hop | Two followers have to execute the block first |
| Feed | 0.12 | 0.18 | 0.01 | A thread's wake-up |

A relay's copy and the hops between processes have no timer, and fit in what is left over. No stage is large: nearly all of a
request's time is spent sharing a batch, which is what lets one machine carry the load.

## One thread

The venue executes on one thread, at 2.5 µs an order alone on a core and about 3.3 µs in a cluster. That is the limit in these rows.
[The layout of its memory](venue-memory-layout.md) and [how breaches are found](finding-breaches.md) have the designs that were tried.
The profile is flat, and is mostly waits for memory.

| Goal | Why it is out of reach |
| --- | --- |
| Twice etcd's best rate, or 350,000 orders/s | The thread is full at about 300,000. One earlier commit served 361,000 to 370,000 on another Zen 5, where etcd was not run. The two were never timed side by side, so a regression is not ruled out, but [hosts differ by more](#a-busy-host) |
| `tenfold`'s 400,000 | With ten times the state, more of each order misses the caches, and the thread is full at 233,000. Past that point orders queue, so the latencies miss too. Its late credits were probably [the client's](load-generator.md#the-generator-was-the-bottleneck-and-did-not-say-so), but it has not been run since |
| `fivefold`'s p99, in one run of three | Two thirds of the thread is in use, so there is little room to catch up. The bad run had 13 seconds over 50 ms, nine of them in its last 20, and the others three and one. A frozen copy makes an order [nearly twice as dear](freezing-the-venue.md), and the state is hashed once a minute, but that run was not traced. One on a busy host was: execution took about 90 to 100% of the thread from the first seconds, with no snapshot until the end, and the queue grew at 182,000 orders/s |
| A drain within 2 s | Half a million locks take over a second of the thread, orders take a third of it meanwhile, and the stalled ledger must elect a leader before it takes the releases that waited. That took 0.29 s after a stall of 11 s, and 0.88 s after ten minutes, once each, which may be most of `ten-minute-stall`'s further 0.8 s. The locks do not wait for it. With the faster venue, [a cut of `short-stall`](relay.md#orders-give-way) met both this goal and its orders' p99, once |

Matching markets in parallel is the design that would move all four. Cross margin makes every fill depend on the account's other markets, so it
needs speculation and rollback inside a block. It was not built.

## Half of etcd's p99 when etcd batches

That would be 4.6 ms, and `steady` has 6.1. Against plain writes, the goal is met. An order spends 2.7 ms on its signature and on waiting
for a block, and etcd does neither. Cutting blocks with no cap [was the first design](stages-on-one-machine.md#what-was-changed-for-it), and its wake-ups took
cores that `cascade` needs. [Checking once](checking-signatures-once.md) does not shorten the leader's path.

## 1.5 GB in a crash, and over an hour

[840 MB is in use](memory.md), and the rest is copies for frozen states and what the allocator keeps. Two other allocators met the goal in `cascade`, and the one that was timed
cost the headline. Latency came first.

## The slowest seizure on a slow machine

A block seizes from at most 256 accounts, so seizures go only as fast as blocks. A machine that is behind cuts fewer and larger ones, at
[gaps of up to 25 ms](where-to-queue.md), so that its followers keep up. `cascade` was traced on 14 threads, with builds running. From the breach of 20,000 accounts
to the end of the slide, the venue cut 22 to 53 blocks a second, where it can cut 500, and sent at most 23,000 messages a second. The slowest seizure took 6.8 s.
That would also explain why `e001944` did better, with blocks of half the size and no such gap.
A share that grows with the time since the last block would cure it, but changes what a block does, so it needs a versioned rule.

## Idling on Zen 3

It takes 0.52 cores against half of one. What is left is [a block, a checkpoint and two heartbeats for each pace](interfaces-speed.md#an-idle-cluster) on each of 20
replicas. Fewer would loosen the clock that liens are measured by, or the margin before a false election.

## A busy host

One virtual machine loaded full size in 9.5 s and, an hour later, in 19.5 s with the same binary. Nothing else ran on it, and it showed no stolen
time. `ics23`'s benchmark, which is one thread of hashing, went from 2.05 s to between 2.6 and 2.9. So its host had other tenants on the same cores.
A loop of independent additions, on a core that has six adders, did four a cycle at such times, which fits a busy sibling thread.
A drill's `loading_s` shows which kind of run it was, and figures from the two kinds cannot be compared.
