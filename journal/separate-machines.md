# Runs on separate machines, and an hour of faults

All but [the first section](#cascade-through-gateways) is of earlier commits, and has not been repeated. [Performance](../docs/performance.md) has the current figures, from one machine, and
[scale.md](scale.md) what went wrong on the way.

All runs but the last section's used shared virtual machines (AMD EPYC, 4 GiB a core) with default settings, real syncs and TLS. Traffic went
through tunnels that use each machine's own cores and add about 2 ms to a round trip, and the machines' speeds differed
by up to a factor of two. **Each figure is from one run, unless it says otherwise, and of the commit beside it.** Every run had a clean [audit](../docs/audit.md).

Full size is 180,000 traders, 2.4 million positions, 40,000 orders/s and 3,000 lien operations/s. The clusters were
founded as in [deployment.md](../docs/deployment.md), and [driven](../docs/drills.md#a-cluster-that-is-already-running) with:

```sh
tidewater drill SCENARIO --cluster site --machines N --listen 0.0.0.0:7400 --json    # conducts and audits
tidewater drill --cluster site --join conductor:7400                                 # on each sender
```

Faults were caused from outside, so the drill could not leave their time out of its percentiles.

## `cascade` through gateways

Each replica, three relays and eight gateways had a machine, founded by `scripts/found-rehearsal`. Gateways had two cores, and eight senders ran on two more machines.
All had IFMA, and round trips were 2 to 3 ms. Every whole run is listed but the first, whose senders lacked cores. All audits were clean.

| Cores at the venue, and elsewhere | Commit | Served, % | Lock to credit, median and p99 | Order p99 | Missed |
| --- | --- | --- | --- | --- | --- |
| 4 and 1 | `7536b88` | 100 | 204 ms, 2.5 s | 19 s | `proof_p99` |
| 4 and 1 | `898e2eb` | 96.7 | 174 ms, 2.2 s | 23 s | `served_min`, `seizure_max` |
| 4 and 1 | `7ac866c` | 96.6 | 194 ms, 8.4 s | 20 s | Those three |
| 4 and 1 | `e0aeb7f` | 87.3 | 106 ms, 334 ms | 23 s | `served_min` |
| 4 and 1 | `3168890` | 95.6 | 112 ms, 297 ms | 23 s | `served_min` |
| 2 and 1 | `7ac866c` | 13.9 | 160 ms, 12 s | Never | Those three |
| 8 and 2 | `7ac866c` | 100 | 97 ms, 2.4 s | 5.2 s | `proof_p99` |
| 8 and 2 | `7ac866c` | 100 | 68 ms, 1.8 s | 3.0 s | Nothing |
| 8 and 2 | `3168890` | 100 | 51 ms, 272 ms | 4.2 s | Nothing |

In the first two, one gateway lost half its time to a neighbour, and its machine was then replaced. The run of `7ac866c` that passed had debug logging on.
**The goals for four cores and for two are missed.**

- The gateways carried the full 80,000 orders a second, at 0.7 to 0.8 cores each. The history's thread took 0.9 of a core at `7ac866c`, and 0.6 at `3168890`, where its gateway had grown from 0.5 GB to 1.3.
- A collateral leader's one core is full, and over half of it goes to the tunnel and the host. A lock's receipt then takes 70 to 130 ms after its block is cut, against 20 on two cores.
- The venue's leader sends each command to four followers, 79 MB/s at the peak, and its tunnel takes 0.9 cores.
- The tail of two seconds was [feeds that moved slowly](moving-feeds.md#what-a-move-really-cost), and `e0aeb7f` and later have the cure.
- On four cores the leader's signature checks set the rate. It had three batches in flight, each taking 15 ms for 3.7 ms of work, which makes 52,000 a second.
  It now has three for each thread. In one short cut each, without LTO, orders served rose from 36,000 a second to 55,000, and lock to credit p99 from 218 to 266 ms. Only `3168890` has that.
  Its leader's machine is then full, at 50,000 to 60,000 orders a second.
- On two cores the leader served 20,000 orders a second, and then none. A gateway stops reading a client that has 1 MiB unanswered, so the
  queue grew in the client, until every command that left it had expired.

## What each role used

Measured use is the process's own: mean cores and peak memory, for the busiest process of its role.

| Role | Load | Cores | Memory | Disk | Give it |
| --- | --- | --- | --- | --- | --- |
| Venue replica | Full size, after an hour | 1.7 | 1.6 GiB | 3.3 GiB | 4 cores, 4 GiB |
| Venue replica | Ten times the state, 140,000 orders/s | 1.9 | 6.6 GiB | 6.1 GiB | 8 cores, 16 GiB |
| Collateral replica | Half of full size, after an hour | 0.4 | 340 MiB | 2 GiB | 2 cores, 1 GiB |
| Collateral replica | Half of ten times the state, 5,000 operations/s | 0.6 | 1.5 GiB | 1.7 GiB | 2 cores, 4 GiB |
| Collateral replica | A twentieth of full size | 0.2 | 130 MiB | 60 MiB | 1 core, 1 GiB |
| Relay | Four of 20 links, at full size | 0.1 | 50 MiB | | 1 core |
| Gateway | 4,500 connections, 830 orders/s | 0.2 | 180 MiB | | 1 core |
| Gateway | 7,500 connections, 1,700 orders/s | 0.25 | 260 MiB | | 2 cores |
| Drill's conductor, with the audit | Full size, after an hour | 0.3 | 1.8 GiB | | 4 cores, 4 GiB |

The last column is advice. The venue was never run on fewer than 6 cores. Disk includes up to 2 GiB of records (`--records-mib`). Choose a venue's machines for the speed of one core, and make
all five alike: execution is one thread, and checkpoints wait for the third fastest replica.

## Losing machines

Each of the 20 replicas had its own machine, with 6 cores at the venue and 2 elsewhere. The scenario was `steady`, in two
runs of 550 s and 200 s (`5e67099`). A power loss drops every write that was not synced, and a reboot also loses the
[witness](../docs/replication.md#old-empty-and-damaged-disks). Replicas were started again after 2 to 3 s, partitions lasted 5 s,
and disk caps 15 s. **None of 32 million receipts was lost**, both audits were whole, and every restarted replica came back.

A wait is the worst p99 in the drill's timeline. Away from faults, that of orders was typically 7 to 8 ms.

| Fault | Times | What traders saw |
| --- | --- | --- |
| The venue's leader loses power, or goes silent and is rebooted | 2 | Orders waited 0.3 s |
| The leader and a follower of every ledger lose power, or are rebooted | 2 | Orders waited 0.4 s |
| All five of the venue lose power | 3 | Orders were served again 5, 6 and 7 s after the replicas were started |
| All five are rebooted, once along with the other 15 | 4 | The same, after 3 to 4 s |
| All five of a collateral ledger lose power, or are rebooted | 2 | Its credits waited 4.2 and 3.4 s, 2 s of that before the replicas were started. Other ledgers went on |
| The leader is cut off: from all, from its peers only, with a follower, or one way in either direction | 5 | Orders waited 0.3 to 0.4 s |
| A follower's disk is capped at 20 operations a second | 5 | Credits waited up to 1.2 s. Orders waited under 0.1 s, except once, [0.5 s](scale.md#losing-machines-again) |
| The leader's disk is capped so | 1 | It handed over after 5 s, and orders waited under 0.1 s |
| The leader's machine is destroyed | 1 | Orders waited 0.3 s. Its [replacement](../docs/runbook.md#replace-a-replica) was ready 7 s after it started |

- **Restarting all five takes as long as the log since the newest snapshot takes to execute.** That was 10,000 to 12,000 blocks
  in the three slower cases, and under 3,000 in the others. [The figures of version 1](figures-of-version-1.md#costs) has a restart at the peak of a crash.
- While the whole venue was down, orders waited up to 10 s, and the queue had gone within 3 s of its return. Over those seven
  outages, 990,000 orders were refused as `overloaded`.
- Whenever the venue lost its leader, over 1% of the releases then due failed, as one does that is told to try again.
- With the outages counted in, both runs **missed** the scenario's `served_min` of 99.9%, with 98.2% and 90.0%, and its
  `proof_p99` of 2 s, with 2.1 s and 7.1 s.

## Three sites

A machine for each replica, with 8 cores at the venue and 3 elsewhere, at full size for 60 s, with 6,000 accounts put in breach at once. Each ledger had two replicas at
site A, two at B and one at C. Round trips were 40 ms from A to B, 110 ms from B to C and 150 ms from A to C. Traders were
at A, the venue's leader at B, and each site had a relay (`ca95e73`).

| | Median | p99 |
| --- | --- | --- |
| Order | 87 ms | 132 ms |
| Lock to credit | 168 ms | 215 ms |
| Release | 250 ms | 297 ms |
| Proof | 84 ms | 153 ms |

Every order was served, and the slowest seizure took 303 ms. In a second run (`07cad12`), site B was cut off for 20 s
with all four leaders. No order was answered for 2.1 s. The full rate then went on, with every commit crossing to C, at
an order p99 of about 160 ms. The outage put that run's proof p99 at 2.2 s, and 3% of its orders were refused.

## Ten times the size

1.8 million traders and 24 million positions, on the same 20 machines, with ten orders to a signature. Loading took
under three minutes. **The aim of 400,000 orders/s is missed: the venue saturates at 233,000** (`279cfa4`).
The rest of this section is of the two commits in the table, which saturate at about 185,000.

| Offered for 60 s, with 60,000 accounts put in breach at once | Served | Order p99 | Lock to credit p99 | Proof p99 | Slowest seizure |
| --- | --- | --- | --- | --- | --- |
| 140,000 orders/s and 10,500 lien operations/s (`7ea92e8`) | 100% | 268 ms | 449 ms | 391 ms | 3.6 s |
| 400,000 and 30,000 (`6e06d68`) | 27% | 20 s | 54 s | 922 ms | 2.9 s |

The first row's medians were 18 ms for an order and 38 ms for a credit. So 140,000 holds, though not within 100 ms
and 250 ms.

[The figures of version 1](figures-of-version-1.md#ten-times-the-state) has memory and restart time at this size.

The limit is the venue's one thread of execution. At saturation it is fully busy, while the replica as a whole uses about
two of its eight cores. Its profile near saturation is flat:

| Share of the thread | |
| --- | --- |
| 31% | Matching, and booking fills |
| 17% | Opening and cancelling resting orders |
| 14% | Finding orders, and admitting them against margin |
| 7% | Claims: locks, releases and seizures |
| 31% | Everything else |

Past saturation the busiest senders are refused, and the leader [waits for its followers](../docs/limits.md#a-replicas-connections),
so the links stay fresh. But from 180,000 on, over 1% of credits took tens of seconds to show on their traders' feeds,
though their proofs landed in time. The likely cause is a [limit in those commits' client](load-generator.md#the-generator-was-the-bottleneck-and-did-not-say-so).

## A thousand machines

Full size for 90 s over 20 collateral ledgers, with 30 relays that each served four links. Each of the 180,000 traders
had its own TLS connection to a gateway, for its orders and its feed (`--gateway`, `--connection-each`). Twenty relays
were killed in two waves, and 6,000 accounts were put in breach.

| | 101 machines (`de0a9e9`) | 1,000 machines (`6e06d68`) |
| --- | --- | --- |
| Venue replicas | 5, on 8 cores each | The same |
| Collateral replicas | 100, on 35 machines | 100, on one core each |
| Gateways, on one core each | 24 | 48 |
| Senders | 24 | 816, nearly all on one core |
| A ledger stalled for 10 s | Yes | No |
| Orders served | 99.95% | 100% |
| Proof, median and p99 | 9 ms, 45 ms | 13 ms, 46 ms |
| Lock to credit, median and p99 | 34 ms, 231 ms | 27 ms, 369 ms |
| Order, median and p99 | 20 ms, 175 ms | 21 ms, 2.3 s |
| Slowest seizure | 121 ms | 96 ms |

P5 held in both. Each role's use is under [its own heading](#what-each-role-used), and a sender took 0.02 cores and 46 MiB. The
busiest gateways' machines were full, mostly with their tunnels. That is the likely cause of the slowest orders, since
one trader sends 8% of them through one gateway. With 20 links, the venue's leader also keeps its networking thread
over 80% busy, a fifth of it checking certificates.

## An hour of random faults

This ran on the one machine of [performance.md](../docs/performance.md), at `cb0df5b`: full size for an hour, with the 118 events of
`scripts/soak --seed 7`. They are kills with kept, old and empty disks, pauses, partitions, stalls, clock steps, stopped and slow
relays, price moves, breaches and surges, with two hostile relays throughout. From its fifth minute the drill holds the
number of positions level, at about 2.9 million. Builds and tests ran beside it, at the lowest priority, on up to 13 of the 32 threads.

```sh
scripts/soak --seed 7 > soak.toml && tidewater drill soak.toml --json
```

The drill passed. Its audit checked 157 million receipts and 854,000 seizures, and was clean. No seizure was missed. 99.7% of orders were
served, and the longest gap between answers was 359 ms.

| Peak MB, in minutes | 0–15 | 15–30 | 30–45 | 45–60 |
| --- | --- | --- | --- | --- |
| Venue memory, largest | 1,486 | 1,550 | 1,671 | 1,670 |
| Venue memory, median of five | 1,425 | 1,466 | 1,531 | 1,613 |
| Venue disk, largest | 3,331 | 3,403 | 3,245 | 3,516 |
| Memory of the busiest collateral ledger, largest | 360 | 315 | 324 | 332 |
| Its disk, largest | 719 | 1,154 | 1,603 | 2,073 |

A venue replica's memory is flat between faults, and takes a step when it falls behind and catches up. The steps
[end after about a dozen faults](memory.md#a-staircase), in a test at a quarter of this size. Here the largest stayed between 1.59 and 1.67 GB
from minute 42 until a fault killed it at minute 54, and the others were still climbing toward that at the end. **The goal of a flat 1.5 GB is missed.**
A collateral disk grows until its records reach their 2 GiB.
