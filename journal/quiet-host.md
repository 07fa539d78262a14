# Earlier commits, on a quiet host

[Performance](../docs/performance.md) has the current code, timed while its host was between quiet and [busy](missed-goals.md#a-busy-host). These runs are of the same
virtual machine, by the same method, when loading full size took 10 to 13 s. Every one had a clean audit.

## From `6ab8316` to `5c89f01`

`6ab8316`, once each. It differs from `5c89f01` in [when orders give way](relay.md#orders-give-way), and by [fixes](independent-check.md#a-third-reading) that are off the path of an order or a lock.

| Scenario | Figures |
| --- | --- |
| `cascade` | Every order served. `lock_to_credit_p99` 29.7 ms, `order_p99` 18.6 ms, `seizure_max` 231 ms, and 1.46 GB at the venue: every goal met |
| `lagging-relays` | Passed, with a `proof_p99` of 1.70 s |
| `short-stall` | Passed. `drain_max` 1.51 s, `proof_p99` 0.98 s, and `order_p99` **350 ms**, which led to that change |

The two commits were then run alternately on the busy host, to see whether the host or the code had made the difference. Both are far slower there. The newer served
more orders, and its credits were later in all three pairs, though its three earlier runs had 94 to 274 ms. So a smaller regression is not ruled out.

| Each run, in order | `6ab8316` | `5c89f01` |
| --- | --- | --- |
| `cascade`, orders served, % | 97.2, 99.8, 100 | 100, 100, 99.8 |
| Its `lock_to_credit_p99`, ms | 362, 211, 216 | 512, 385, 281 |
| Its `seizure_max`, s | 3.2, 4.6, 3.2 | 3.2, 3.2, 3.7 |
| `lagging-relays`, `proof_p99`, s | 3.57 | 3.10 |

The rest of this page is of `de45155`, unless it names another commit.

## The headline

In `cascade`, prices fall 12% in 40 s, the traffic doubles, and 61,000 accounts are liquidated. **The goal is met on Zen 5,
narrowly, and missed on Zen 3**, which lacks AVX-512 IFMA for signatures and has slower cores. Each cell is the median, with
the worst run in brackets.

| Figure | Goal | Zen 5, 5 runs | Zen 3 (family 25), three runs at `153f905` |
| --- | --- | --- | --- |
| `lock_to_credit_p99` | 50 ms | 41.0 (45.3) ms | **450 (530) ms** |
| Orders served | 99% | 100% | **81.8% (81.4%)** |
| `order_p99` | 40 ms | 22.5 (27.3) ms | **15.2 (16.2) s** |
| `seizure_max` | 1 s | 446 (881) ms | **4.75 (5.24) s** |
| `proof_p99` | 2 s, which P5 allows | 40.2 (62.5) ms | 336 (338) ms |

A machine that is too slow sheds orders, so that proofs and prices still get through. No seizure was missed on either.
The Zen 3's host had other tenants. [Baselines](baselines.md) has its runs beside those of the first version.

## Other scenarios

| Scenario | Figure | Goal | Median (worst) | Runs | Verdict |
| --- | --- | --- | --- | --- | --- |
| `steady` | `lock_to_credit_p99` | 25 ms | 12.7 (13.2) ms | 3 | Met |
| | `release_p99` | 40 ms | 18.2 (18.7) ms | 3 | Met |
| | `order_p99` | 10 ms | 6.1 (6.7) ms | 3 | Met |
| `fivefold` | Orders/s | 200,000 | All served | 3 | Met |
| | `order_p99` | 50 ms | 44.0 (111) ms | 3 | **Missed** in 1 of 3 |
| `short-stall` | `drain_max` | 2 s | 2,054 (2,133) ms | 3 | **Missed** in 2 of 3 |
| | `order_p99` | 25 ms | 17.8 (21.5) ms | 3 | Met |
| | `proof_p99` | 2 s | 1,548 (1,597) ms | 3 | Met |
| `ten-minute-stall`, at `f1c9ba9` | `drain_max` | 2 s | 2,835 ms | 1 | **Missed** |
| | `order_p99` | 25 ms | 7.0 ms | 1 | Met |
| | `proof_p99` | 2 s | 1,770 ms | 1 | Met |
| `lagging-relays` | `proof_p99` | 2 s | 1,925 (2,114) ms | 2 | **Missed** in 1 of 2 |
| `mass-breach` | `seizure_max` | 6 s, and none missed | 5,603 (5,702) ms | 3 | Met |
| `failover` | `outage_max` | 450 ms | 223 (234) ms | 3 | Met |
| | `rejoin_max` | 15 s | 4,638 (5,596) ms | 3 | Met |
| `distance` | `lock_to_credit_p99` | 250 ms | 245 (245) ms | 3 | Met |
| | `order_p99` | 120 ms | 91.6 (92.2) ms | 3 | Met |

`lagging-relays` asks for that `proof_p99` itself, so one of its drills failed. Every other run passed its scenario as written, as did `smoke`.

From its fifth minute a drill holds the number of open positions level, where its traders would otherwise go on opening
new ones. That lightens `ten-minute-stall`.

## Costs

| What | Goal | Median (worst) | Runs | Verdict |
| --- | --- | --- | --- | --- |
| The busiest venue replica, in `steady` | 3 cores | 1.6 (1.7) | 3 | Met |
| | 1.5 GB | 1.14 (1.23) GB | 3 | Met for a minute; [**missed** over an hour](separate-machines.md#an-hour-of-random-faults) |
| The same, in `cascade` | 3 cores | 2.3 (2.4) | 5 | Met |
| | 1.5 GB | 1.61 (1.68) GB | 5 | **Missed** |
| All five venue replicas killed 45 s into `steady`, from their start until orders are answered | 10 s | 3.5 s | 1 | Met |
| The same 44 s into `cascade`, when [snapshots have been put off](../docs/replication.md#snapshots) | 10 s | 8.8 s | 1 | Met |
| An idle `tidewater up`, by `bench/processes.py` | Half a core, and 1 GB | 0.38 cores, 0.60 GB | 1 | Met; **missed** on Zen 3, with 0.52 |

The two restarts add a `kill` of `all` for 1 s to the scenario, and take that second off `outage_max`.

## On a busy host

This is the same machine while [other tenants share its cores](missed-goals.md#a-busy-host), at commit `68e015b`. Loading takes 14 to 20 s, and 35 s
in `distance`. **`lagging-relays` fails there, and every other scenario in the table passes as written.** Each row is one run, except `cascade`'s median (worst)
of three. Figures in bold miss their goals.

| Scenario | Figures |
| --- | --- |
| `cascade` | Every order served. `lock_to_credit_p99` **102 (215) ms**, `order_p99` **46 (254) ms**, `seizure_max` **2.4 (2.9) s** |
| The same, with the venue's leader killed for 10 s as the 20,000 breach | Every order served. `outage_max` 254 ms, `lock_to_credit_p99` **96 ms**, `seizure_max` **1.4 s**. The killed replica took 28 s to catch up |
| `steady` | `lock_to_credit_p99` 17.7 ms, `release_p99` 25.1 ms, `order_p99` **11.0 ms** |
| `fivefold` | Every order served. `order_p99` **725 ms** |
| `short-stall` | `proof_p99` 1.71 s, `drain_max` **2.40 s**, `order_p99` **877 ms**, because [orders give way](../docs/limits.md#a-replicas-connections) |
| `ten-minute-stall` | `proof_p99` 1.72 s, `drain_max` **2.86 s**, `order_p99` 12.4 ms |
| `lagging-relays` | `proof_p99` **2.26 s** |
| `mass-breach` | `seizure_max` 5.47 s, and none missed |
| `failover` | `outage_max` 320 ms, `rejoin_max` 7.9 s |
| `distance` | `lock_to_credit_p99` **266 ms**, `order_p99` 116 ms |

Ten times the state may take 12 times the memory and the restart time, and takes less. Both sizes had `steady`'s traffic, and all five venue replicas
killed for 1 s at 45 s, once each at `0bf6d47`:

| | Full size | `tenfold`'s population | Ratio |
| --- | --- | --- | --- |
| A venue replica's peak memory | 1.21 GB | 6.47 GB | 5.3 |
| From their start until orders are answered | 5.9 s | 18.8 s | 3.2 |
| Until the slowest replica has caught up | 10.4 s | 83 s | 8.0 |

`5c89f01` met a busier host, where loading took 16 to 22 s. Each cell is the median (worst).

| Scenario | Runs | Figures |
| --- | --- | --- |
| `cascade` | 6 | At least 99.8% served. `lock_to_credit_p99` **278 (512) ms**, `order_p99` **388 (1,909) ms**, `seizure_max` **3.2 (3.7) s** |
| `steady` | 3 | `lock_to_credit_p99` 23.0 (**25.6**) ms, `order_p99` **17.9 (22.7) ms** |
| `fivefold` | 1 | Failed, with **91%** served |
| `short-stall` | 2 | Failed once. `proof_p99` 1.81 and **2.05 s** |
| `ten-minute-stall` | 1 | Failed. `proof_p99` **3.85 s**, `drain_max` **5.2 s** |
| `lagging-relays` | 2 | Failed. `proof_p99` **2.93 and 3.10 s** |

## Beside the peers

Five members of etcd 3.4.16 ran after each round of `steady`, `fivefold` and `failover`, on the same machine, for 3 s to a point.

| Median (worst) of 3 runs | etcd | Goal for Tidewater | Verdict |
| --- | --- | --- | --- |
| Best writes a second, 128 to a request | 175,275 (158,336) | Twice as many orders | **Missed** by `fivefold`, which offers 1.1 times that. Saturation, at about 300,000 orders/s, is 1.7 times |
| p99 at 40,000 writes/s, one to a request | Over 1% refused | Half, for `order_p99` in `steady` | Met |
| The same, up to 128 to a request | 9.3 (11.5) ms | The same, though each order is its own request | **Missed**: it is 0.66 times that |
| Outage after its leader is killed | 1,198 (2,498) ms | Half, in `failover` | Met |

Proofs are checked **13.4 times** as fast as with `ics23`, where the goal is 10.

| Checking 500,000 messages on one core, five alternating rounds | Median | Worst | Bytes a message |
| --- | --- | --- | --- |
| Tidewater | 0.153 s | 0.154 s | 65 |
| `ics23` | 2.045 s | 2.120 s | 966 |
