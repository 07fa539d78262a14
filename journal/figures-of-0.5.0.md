# The figures of 0.5.0

These are release builds of `e7f807cb`, unless another commit is named, on 32 threads of a virtual EPYC without IFMA. The method is [today's](../docs/performance.md).

## The headline

In `cascade`, prices fall 12% in 40 s, the traffic doubles, and 61,000 accounts are liquidated. These runs are of `1fe76181`. **Two of the three failed,** for serving under 99%.
The worst of each figure counts, so **every goal is missed.** The figures depend on what the host takes: [one run of `e7f807cb`](hashing-ahead.md#the-built-form) with nothing stolen had locks at 32.5 ms.

| | Three runs | Goal |
| --- | --- | --- |
| Cores stolen by the host | 3.5; 0.6; 1.8 | |
| **From a lock to usable margin, p99, ms** | **99; 67; 713** | 30 |
| Its median, ms | 31; 18; 26 | |
| Orders served, % | 98.9; 100; 98.9 | 99.9 |
| `order_p99`, ms | 909; 56; 971 | 25 |
| `cancel_p99`, ms | 338; 53; 1,073 | |
| `seizure_max`, ms | 598; 569; 1,253 | 750 |
| Cores of all of the product's processes | 18.1; 18.8; 18.1 | 10 |
| Cores of the drill and its audit | 3.4; 3.5; 3.4 | 3 |
| Written to disk, MB/s | 230; 243; 231 | 150 |
| The largest process's peak memory, MB | 1,730; 1,646; 1,719 | 800 |

A timed drill runs its observers at idle priority, or the machine would be too full. So give an observer `--background` where it shares a machine with a replica.
The rooflines are about 14 ms with replicas 2 ms apart, and [3.2 cores at the calm rate, on a faster host](replica-roofline.md). The journal shows [where the time goes](where-the-time-goes.md), beside release 0.4.0.

## The other scenarios

Each ran **once**, as written. Times are in ms, and are p99s but for outages and seizures. Goals and limits are in parentheses, and misses are bold. A scenario can pass and still miss a goal. Refusals count as answers.

| Scenario | Cores stolen | Passes | An order | Also |
| --- | --- | --- | --- | --- |
| `cascade` on 24 threads | 0 | **No** | 1,040 | **97.0%** served (99); a lock 133 |
| `steady` | 6.2 | Yes | **64** (8) | A lock **58** (15) |
| `fivefold` | 6.2 | **No** | **1,020** (45) | **84.5%** of 200,000 orders/s served; a lock 160 |
| `flood` | 1.0 | **No** | 191 (250) | 24% served (20), and every cancel; a cancel **203** (100); a lock **129** (100) |
| `flood`, through four gateways | Not measured | **No** | 237 (250) | 21% served (20), and every cancel; a cancel **248** (100); a lock **119** (100) |
| `distance` | 0.3 | Yes | 113 | A lock 264, with round trips of 40 |
| `failover` | 0.6 | Yes | 28 | Longest outage 114 (150) |
| `lagging-relays` | 0.5 | Yes | **117** (100) | A proof **1,540** (1,000) |
| `short-stall` | 0 | Yes | **244** (100) | A proof **1,745** (1,000) |
| `mass-breach` | 0.3 | Yes | 31 | Slowest seizure 4,817 (10,000) |
| `restart-in-crash` | 4.8 | **No** | 4,227 | **87.5%** served (95); the outage **3,553** (3,000). It also fails [on a quieter host](restarting-in-a-crash.md#as-written) |
| `worst-day --scale 0.5` | 0 | **No** | **852** (150) | **94.6%** served (99.9); a cancel **606** (100); a lock 61 (250) |

`ten-minute-stall`, `million`, `bench/failovers-at-the-peak.toml` and `cascade` on 16 threads were not measured.

[The checker](../docs/testing.md#the-checker) ran once at full size, with `--seed 1` and its time limits. It was clean through 41 faults.

## A machine for each replica

These are runs of `80a5ce8d` on [shared virtual machines](worst-day-with-feed-servers.md#the-rate-that-holds) with IFMA, 2 ms apart, and with 8 threads for each venue replica. Their hosts took up to 3.6 threads from one.
`worst-day` has a million accounts and peaks at 500,000 orders/s.

| Scenario | Runs that pass | Served, % | Lock to margin, p99, ms | Its goal |
| --- | --- | --- | --- | --- |
| `cascade` | 3 of 3 | 100; 99.95; 100 | **69; 426; 91** | 40 |
| `worst-day`, with a follower paused for 2 s | **0 of 1** | **65.1** | **247** | 100, with 99.9% served |
| `worst-day --scale 0.5` | **2 of 3** | 100 in each | 213; 120; 91 | |
| `worst-day --scale 0.4` | **0 of 3** | **98.3**; 100; 100 | 96; 295; 235 | |
| `worst-day` through gateways, with 200,000 connections and a zone lost (`9a67ea1c`, on other machines) | **0 of 1** | **41.2** | **25,428** | 500, with 99% served |

The largest deployment that has carried a measured load had [60 collateral ledgers and 60 relays](many-ledgers.md#sixty-ledgers-measured), on 24 machines. `bench/many-ledgers.toml` passed there twice, with proofs in 149 and 83 ms at p99.
With 150 of each, every link was fresh, but no load was measured.

## Beside etcd

Five members of etcd 3.4.16 ran once, on the same machine as the drills, for 3 s a point.

| | etcd | Tidewater's figure above, over etcd's |
| --- | --- | --- |
| Best rate, with batches | 95,616 writes/s | 1.8, in `fivefold` |
| p99 at 40,000 a second, with batches | 25.0 ms | **2.5** in `steady`, against a goal of 0.5 |
| Outage when the leader is killed | 1,154 ms | 0.10, in `failover` |

Without batches, etcd could not carry 40,000 writes/s. The host took six cores during `steady` and `fivefold`, and an unknown number from etcd. The comparison with `ics23` was last made [on version 1 of the rules](figures-of-version-1.md#beside-the-peers).
