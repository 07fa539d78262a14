# `worst-day` on separate machines

## The question

The venue now runs a block [in phases](phases.md) and [on threads](threads.md). On one machine of 32 threads, the twenty replicas and the drill leave no core free, so threads cannot gain there.
Only more machines can answer these:

1. With a machine for each replica, eight threads at the venue and round trips of 2 ms, what does `worst-day` do, and what binds first?
2. What is `cascade`'s lock to margin there? The goal is 40 ms at p99, and `8ab3d3f` took 78 to 105 ms.
3. What is the largest `--scale` of `worst-day` that passes?

## How it was measured

The program was a release build of `711f518a`, on 25 shared virtual machines with Zen 4 processors and IFMA. The venue's replicas had 8 threads each, the first collateral ledger's 4, and the other two ledgers' 2.
Three senders and the conductor had 8 each, and three relays shared a machine of 4. There were no gateways. Each run began with new ledgers, founded and driven as in [drills.md](../docs/drills.md#a-cluster-that-is-already-running).
Each thread's time was read from `/proc` every second, with the replica's metrics.

**The hosts were busy and unequal.** Other tenants took up to 2.4 of a venue machine's 8 threads, and one follower needed twice another's time for the same blocks. Traffic went through tunnels that use each machine's own cores.
The figures of `8ab3d3f` above came from Zen 5 hosts, so they cannot be compared with these.

## The runs

Each row is one run, in order. Every audit was clean. Times are p99, and an order's counts a quick refusal as an answer.

| Scenario | Served, % | Lock to margin, ms | Order, ms | Cancel, ms | Slowest seizure, s | Missed |
| --- | --- | --- | --- | --- | --- | --- |
| `worst-day` | **34.5** | 100 | 139 | 159 | 1.7 | `served_min`, `cancel_p99`, `traffic` |
| `cascade` | 99.4 | 163 | 660 | 152 | 1.1 | Nothing |
| `worst-day --scale 0.2` | 100 | 70 | 90 | 86 | 0.8 | Nothing |
| `worst-day`, with three executing threads in place of six | 32.1 | 3,703 | 132 | 134 | 1.9 | Those three, and `lock_to_credit_p99` |
| `worst-day`, in a first trial of pinning the executing threads to cores | 30.8 | 247 | 158 | 189 | 2.4 | The first three, `order_p99` and `seizure_max` |
| `cascade` on `8ab3d3f`, with its own drill | 100 | 187 | | | | Nothing |
| `worst-day`, in a second trial of pinning | 33.1 | 133 | 196 | 201 | 1.7 | The first three, and `order_p99` |
| `cascade` | 99.1 | 148 | 664 | 152 | 1.1 | Nothing |
| `worst-day --scale 0.3` | 100 | 84 | 86 | 78 | 0.9 | Nothing |
| `worst-day --scale 0.4` | 93.1 | 877 | 647 | 557 | 1.3 | `lock_to_credit_p99`, `order_p99`, `cancel_p99`, `served_min` |

The largest scale that passed is 0.3, which is 300,000 accounts and 150,000 orders a second. Pinning gained nothing clear. In the fourth run and the last, the slowest locks waited 5 and 2 s
for their feeds. [Moving feeds](moving-feeds.md) has a cause that gives such waits.

**`worst-day` is missed.** The venue carries the calm 150,000 orders a second. Of the crash's 500,000, it serves 184,000 before the liquidations and 70,000 during them, and refuses the rest as `overloaded`.
Every cancel was answered. **The goal of 40 ms in `cascade` is missed too.** Its slowest locks spent 139 ms at their own ledger, where one leader had lost 0.8 of its 2 threads to the host.

## What binds

These are cores in the first run, during the liquidations (seconds 56 to 84).

| | Executing thread | Its five helpers, with their spinning | Signatures | Cuts and records | Lead thread | Replication and connections | Tunnel | Whole machine | Threads a block |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Venue's leader | 0.72 | 1.34 | 0.33 | 0.82 | 0.36 | 0.62 | 0.61 | 5.5 of 8 | 3.1 |
| Quickest follower | 0.60 | 2.61 | 0.22 | 0.86 | | 0.57 | 0.24 | 5.3 of 8 | 5.3 |
| Busiest collateral leader | 0.14 | | 0.23 | 0.33 | | 0.53 | 0.41 | 2.1 of 4 | 1 |

- **The leader's executing thread binds.** It runs for 0.72 of each second and waits for a core for 0.21, although 2.5 cores are idle. Its blocks take 0.83 of each second, and the quickest follower's 0.66.
- **The helpers gain little.** Before the liquidations, three threads served 183,000 orders a second and six served 184,000. During them, they served 45,000 and 70,000.
- The senders used 2.8 cores on each machine, and were 6 ms late at p99. The audit's thread was full, but it checked every record.
