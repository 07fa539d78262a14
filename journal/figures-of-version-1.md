# The figures of version 1 of the rules

This was docs/performance.md at ebb9798. Its goals were looser than today's, and its lock timer stopped at the claim.

Every run below is of commit `1cac0bb`, with a clean [audit](../docs/audit.md), real syncs, every signature checked on every replica, and default settings.
Full size is 180,000 traders, 2.4 million positions, 40,000 orders/s and 3,000 lien operations/s. The figures' names are
defined in [drills.md](../docs/drills.md#expectations). HTTP, WebSocket, Python, start-up and the audit are in [figures-of-the-interfaces.md](figures-of-the-interfaces.md).

All 20 replicas, the relays, the load and its audit share one virtual machine, with one virtual disk and 32 threads of an AMD EPYC of
family 26 (Zen 5). **Other tenants [shared its cores](missed-goals.md#a-busy-host),** which slows it by up to half. The sign is the time that a drill takes to load
full size: 12 to 16 s in these runs, against about 10 s on a quiet host and 20 s on a busy one. The journal has earlier commits [on both](quiet-host.md),
and [on separate machines](separate-machines.md).

```sh
cargo build --release
target/release/tidewater drill drills/NAME.toml --json
```

Each cell is the median, with the worst run in brackets. A row with fewer than three runs is only an indication.

## The headline

In `cascade`, prices fall 12% in 40 s, the traffic doubles, and 61,000 accounts are liquidated. No seizure was missed.

| Scenario | Figure | Goal | Median (worst) | Runs | Verdict |
| --- | --- | --- | --- | --- | --- |
| `cascade` | Orders served | 99% | 100% (100%) | 3 | Met |
| | `lock_to_credit_p99` | 50 ms | 44.0 (66.0) ms | 3 | **Missed** in 1 of 3 |
| | `order_p99` | 40 ms | 26.0 (34.3) ms | 3 | Met |
| | `seizure_max` | 1 s | 930 (2,114) ms | 3 | **Missed** in 1 of 3 |
| | `proof_p99` | 2 s | 58.1 (130) ms | 3 | Met |

A machine that is slower still sheds orders, so that proofs and prices get through. [Baselines](baselines.md) sets an earlier commit beside the first version.

## Other scenarios

| Scenario | Figure | Goal | Median (worst) | Runs | Verdict |
| --- | --- | --- | --- | --- | --- |
| `steady` | `lock_to_credit_p99` | 25 ms | 16.8 (16.9) ms | 3 | Met |
| | `release_p99` | 40 ms | 24.3 (24.4) ms | 3 | Met |
| | `order_p99` | 10 ms | 9.9 (10.3) ms | 3 | **Missed** in 1 of 3 |
| `fivefold` | Orders served | 99% | 100% (100%) | 3 | Met |
| | `order_p99` | 50 ms | 73.7 (430) ms | 3 | **Missed** in 2 of 3 |
| `short-stall` | `drain_max` | 2 s | 1,814 (2,004) ms | 3 | **Missed** in 1 of 3 |
| | `order_p99` | 25 ms | 483 (594) ms | 3 | **Missed** |
| | `proof_p99` | 2 s | 1,270 (1,540) ms | 3 | Met |
| `ten-minute-stall` | `drain_max` | 2 s | 2,563 ms | 1 | **Missed** |
| | `order_p99` | 25 ms | 11.5 ms | 1 | Met |
| | `proof_p99` | 2 s | 1,458 ms | 1 | Met |
| `lagging-relays` | `proof_p99` | 2 s | 1,483 (1,794) ms | 3 | Met |
| `mass-breach` | `seizure_max` | 6 s | 5,571 (5,767) ms | 3 | Met |
| `failover` | `outage_max` | 450 ms | 235 ms | 1 | Met |
| | `rejoin_max` | 15 s | 7,360 ms | 1 | Met |
| `distance` | `lock_to_credit_p99` | 250 ms | 264 ms | 1 | **Missed** |
| | `order_p99` | 120 ms | 113 ms | 1 | Met |

Most goals are stricter than their scenarios' own expectations. Every run above passed its scenario as written, as did `smoke`.
On a host as busy as the journal's worst, the stalls and `lagging-relays` may not. Orders are slow in `short-stall` because they [give way to the backlog](../docs/limits.md#a-replicas-connections).

From its fifth minute a drill holds the number of open positions level, where its traders would otherwise go on opening
new ones. That lightens `ten-minute-stall`.

`tenfold`, 180,000 connections, 1,000 machines and an hour of faults have not been run on this commit.

## Costs

| What | Goal | Median (worst) | Runs | Verdict |
| --- | --- | --- | --- | --- |
| The busiest venue replica, in `steady` | 3 cores | 2.0 (2.0) | 3 | Met |
| | 1.5 GB | 1.09 (1.14) GB | 3 | Met |
| The same, in `cascade` | 3 cores | 2.4 (2.4) | 3 | Met |
| | 1.5 GB | 1.54 (1.61) GB | 3 | **Missed** |
| All five venue replicas killed 45 s into `steady`, from their start until orders are answered | 10 s | 5.1 s | 1 | Met |
| The same 44 s into `cascade`, when [snapshots have been put off](../docs/replication.md#snapshots) | 10 s | About 25 s | 1 | **Missed** |
| An idle `tidewater up`, with its oracle and market maker, by `bench/processes.py` | Half a core | 0.53 | 1 | **Missed** |
| | 1 GB | 0.64 GB | 1 | Met |

The restarts add a `kill` of `all` for 1 s to the scenario, and take that second off `outage_max`. Proofs wait for a restart too, so those runs miss `proof_p99`.
The one in `cascade` ended just as the venue answered again.

### Ten times the state

It may take 12 times the memory and the restart time. This is the first of those restarts, once, with `tenfold`'s population and `steady`'s traffic:

| | At ten times the state | Times that of full size |
| --- | --- | --- |
| A venue replica's peak memory | 6.5 GB | 5.4 |
| From their start until orders are answered | 19 s | 3.8 |
| Until the slowest replica has caught up | 34 s | 3.0 |

## Sizing machines

Mean cores, and peak memory and disk in GB, for the busiest process of each role in the runs above. The busiest collateral ledger has half of the liens.

| Role | Load | Cores | Memory | Disk | Give it |
| --- | --- | --- | --- | --- | --- |
| Venue replica | `ten-minute-stall` | 2.1 | 1.48 | 3.2 | 4 cores, 4 GiB |
| Venue replica | Ten times the state | 2.2 | 6.47 | 5.7 | 8 cores, 16 GiB |
| Collateral replica | `ten-minute-stall` | 0.6 | 0.86 | 0.6 | 2 cores, 2 GiB |
| Collateral replica | Ten times the state | 0.5 | 1.78 | 1.3 | 2 cores, 4 GiB |
| Relay | `cascade` | 0.1 | 0.06 |  | 1 core |
| A drill, with its load and audit | `cascade` | 4.1 | 1.50 |  | 8 cores, 4 GiB |

The last column is advice, and a crash needs [more cores](#costs) than steady load does. Disk grows until records reach `--records-mib`, 2 GiB by default. Choose a venue's machines for the speed
of one core, and make all five alike: execution is one thread, and checkpoints wait for the third fastest replica. For gateways, start from one core for
each 4,000 connections, as [the largest runs](separate-machines.md#what-each-role-used) did.

## Beside the peers

Five members of etcd 3.4.16 ran between the drills, on the same machine, for 3 s to a point.

| Median (worst) of 3 runs | etcd | Goal for Tidewater | Verdict |
| --- | --- | --- | --- |
| Best writes a second, 128 to a request | 131,584 (125,867) | Twice as many orders | **Missed**: `fivefold` offers 1.5 times that, and saturation is just under twice |
| p99 at 40,000 writes/s, one to a request | Over 1% refused | Half, for `order_p99` in `steady` | Met |
| The same, up to 128 to a request | 12.9 (12.9) ms | The same, though each order is its own request | **Missed**: it is 0.8 times that |
| Outage after its leader is killed | 998 (3,512) ms | Half, in `failover` | Met |

Proofs are checked **13.6 times** as fast as with `ics23`, where the goal is 10.

| Checking 500,000 messages on one core, five alternating rounds | Median | Worst | Bytes a message |
| --- | --- | --- | --- |
| Tidewater | 0.167 s | 0.168 s | 65 |
| `ics23` | 2.277 s | 2.390 s | 966 |

```sh
micromamba create -y -p /tmp/etcd -c conda-forge etcd
cargo bench --bench etcd -- --etcd /tmp/etcd/bin/etcd --seconds 3
cargo bench --bench proofs
bench/beside_etcd.py drills --etcd /tmp/etcd/bin/etcd    # the drills and etcd in turn
```

These are not like for like:

- etcd stores plain writes. It matches no orders and checks no signatures, and conda-forge's build is old, so a current
  one may be faster. Its five members have the machine to themselves.
- `ics23` proves each message by itself, where Tidewater proves [runs of them](range-proofs.md).
- Hyperliquid claims 200,000 orders/s, and its bridge states up to a minute for a deposit. Neither was measured here.
  Public systems pay for distance and for lying validators; Tidewater's replicas are trusted not to lie.

## Latency against load

![The p99 of orders and of credits at five loads](../docs/latency-against-load.svg)

Each point is one run on a new cluster of full size, with 7.5 lien operations to 100 orders. The venue saturates at about
260,000 orders/s. Past that, the busiest traders' orders wait for seconds, while credits stay under half a second.

```sh
tidewater load --duration 15s --orders-per-signature 10 --orders-per-s 200000 --lien-ops-per-s 15000 --json
```

## Where the time goes

[The journal](missed-goals.md) sets each stage beside its floor, and says why each missed goal is out of reach.

| Limit | Where it binds | What was tried |
| --- | --- | --- |
| The venue executes on one thread, which mostly waits for memory | `cascade`, `fivefold`, `tenfold` | [Its memory's layout](venue-memory-layout.md), [scanning against slack](finding-breaches.md) |
| That thread also applies a backlog, and new proofs wait behind it in their lane | The stalls, and `lagging-relays` | [Relays and backlogs](relay.md) |
| While a snapshot or the state's hash holds a frozen copy, writes must copy what they touch | The slowest 1% in `cascade` and `fivefold`, and peak memory | [Three kinds of snapshot](freezing-the-venue.md), [their timing](where-to-queue.md), [memory](memory.md) |
| Five replicas each check every signature, which is the largest use of a shared machine's cores | `cascade` on a slow or busy machine | [Checking once](checking-signatures-once.md), [another library](signature-library.md) |
| A block has a price in thread wake-ups, whatever it holds | Light load, and the collateral ledgers | [Fewer messages](replication-costs.md), [the trace of each stage](stages-on-one-machine.md) |

To trace a run of your own, start it with `--data DIR` and run `bench/stages.py DIR SECONDS`.

## Timing one part

| Command | What it times | Designs compared with it |
| --- | --- | --- |
| `cargo bench --bench replay` | The venue's thread, on the saved record of a real drill | [Memory layout](venue-memory-layout.md) |
| `cargo bench -p tidewater-venue` | The venue alone: blocks, price moves and snapshots | [Breaches](finding-breaches.md) |
| `cargo bench -p tidewater-consensus` | Commit latency, processor time for a block, and an election | [Replication](replication-costs.md) |
| `cargo bench -p tidewater-store` | A synced append on this disk | [Log](log-storage.md) |
| `cargo bench -p tidewater-history` | Storing fills, reading pages and writing a statement | [History](history-index.md) |
