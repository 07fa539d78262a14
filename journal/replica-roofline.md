# What each role needs, and what it takes

## The roofline

Cores, for `steady`'s 40,000 orders and 3,000 lien operations a second, at 400 venue blocks and 250 blocks on each collateral ledger.
Floors are sums of costs that were measured alone on a Zen 5 with IFMA. A slow host takes up to twice as long for each.

| Role | Its floor is made of | Floor | Measured, slow host |
| --- | --- | --- | --- |
| Venue leader | A signature at 12.7 µs, an order at 1 to 2.6, 390 µs a block, 750 certificates at 55 µs | 0.8 | 8.7 to 9.1 for all five |
| Venue follower | A MAC at 0.8 µs, the same orders and certificates, 235 µs a block | 0.25 | |
| Collateral leader | 390 µs a block, a signature at 17 µs, an operation at 10 | 0.13 | 4.3 to 5.3 for all fifteen |
| Collateral follower | 235 µs a block, an operation at 10 | 0.07 | |
| Relay | A read and a write for each of 1,200 proofs, at 35 µs | 0.04 | 0.3 to 0.5 for three |

The measured column is from one cut each of `failover` and `lagging-relays`, at full size. The floors add up to 3.2 cores, and the runs took 14.
The floors leave out snapshots, records and feeds. These are the shares of a profile at 40,000 orders/s, with 10,000 traders and 145 blocks a second, at `7536b88`:

| Part | Venue leader, % | Venue follower, % |
| --- | --- | --- |
| Checking commands and proofs | 39 | 14 |
| Execution | 17 | 34 |
| The runtime's thread: sockets, queues, Raft and feeds | 31 | 21 |
| Records | 5 | 14 |
| Snapshots | 4 | 8 |
| The log, with its zero fill | 4 | 8 |

Two fifths of the leader's check is decoding each signature's R, which `curve25519-dalek` offers no way to batch or to hint.
Copying a block on its way to the log is under 2% of the leader.

## A small block is its messages

Nothing in a small block's profile stands out. A follower's runtime wakes three times, and its log's thread three. A write and its sync take 140 µs of processor
on this virtual disk. A leader makes about 18 writes to sockets. Each of these starts on cold caches.

Runs taken in turn on the busy host differed by a factor of two, and once made the changes look like a loss. So `bench/small-blocks.toml` was run on both builds
**at the same time**, three times. Cells are microseconds for a block, then wake-ups, before and after the first four changes below.

| | First run | Second | Third |
| --- | --- | --- | --- |
| Venue leader | 2,386 to 2,209; 10.9 to 8.2 | 2,418 to 2,244; 11.6 to 8.8 | 2,113 to 2,120; 11.1 to 9.3 |
| Venue follower | 1,338 to 1,288; 8.1 to 7.2 | 1,379 to 1,334; 8.6 to 7.5 | 1,277 to 1,300; 8.8 to 7.6 |
| Collateral leader | 2,225 to 2,147; 11.1 to 8.5 | 2,189 to 2,147; 12.4 to 9.8 | 1,869 to 1,845; 12.0 to 10.0 |
| Collateral follower | 1,195 to 1,209; 7.0 to 7.2 | 1,203 to 1,220; 7.7 to 7.6 | 1,060 to 1,066; 7.4 to 7.5 |
| Lock p50, ms | 27 to 25 | 35 to 33 | 52 to 50 |
| Lock p99, ms | 94 to 122 | 91 to 114 | 171 to 167 |

**That is about 3%, and the aim of 550 µs is still missed.** The changes were not timed one by one, but each shows in a count of its own.

| Change | What shows |
| --- | --- |
| The leader checks a block's few commands in place, as one batch, and short proofs too | Its pool wakes 0.1 to 0.4 times a block, not 1.7 to 2.6. A proof's check takes 0.2 to 1.0 ms, not 0.6 to 2.4 |
| Venue followers check short entries in place | One wake-up less |
| The leader passes on one certificate a `pace`, and sends no heartbeat after an append | 4 messages a `pace`, not 16. An idle cluster took 0.77 and 0.75 cores, against 0.89 and 0.82, with no clear change in wake-ups |
| A relay that is never first delivers every 20 ms | In a simulation, 50 deliveries for 200 blocks. Nothing on the busy host, where relays win at random |
| Pipelined proofs are answered every 15 ms | Not timed. It saves a write and a wake-up for each relay and most proofs |
| Batches of signatures grow with the number running, and peers' blocks are read 128 KiB at a time | Not timed |

With the windowed governor and the venue's second runtime, `bench/blocks.py` ran three times on a slow host that was losing processor time to other tenants.
A venue replica's block cost 827, 1,319 and 1,152 µs, and a collateral replica's 893, 1,635 and 1,423. Only the first run reached 500 blocks a second.

## The stalls, at full size

One run each on a slow host, as written, with the windowed governor. Every audit was clean.

| Scenario | Passed | `proof_p99`, s | `drain_max`, s | `order_p99`, ms | `seizure_max`, s |
| --- | --- | --- | --- | --- | --- |
| `short-stall`, on an earlier form of that governor | No | 2.67 | 3.23 | 322 | |
| `short-stall` | Yes | 1.94 | 2.51 | 232 | |
| `lagging-relays`, a 72 s cut on the earlier form | No | 2.85 | 2.09 | 56 | |
| `lagging-relays` | No | 2.59 | 2.59 | 123 | |
| `mass-breach` | Yes | 0.06 | 0.32 | 66 | 7.9 |
| `distance`, a 25 s cut on the earlier form | Yes | 0.16 | | 106 | 0.3 |

The venue's execution binds both drains. Its thread was 75 to 98% busy in `short-stall`, where clearing new pages was its largest single cost. In `lagging-relays` it was about 70% busy
for 1.5 s, and then full for three more, while the largest collateral ledger was done in 1.5 s. The slowest orders of `short-stall`, near 600 ms, come when the drill makes its backlogs, and not in the drain.

## Options that were not built

- **`O_DIRECT` and `RWF_DSYNC`.** Alone, interleaved, a 1,500-byte write took 146 µs of processor with `fdatasync`, 141 with `RWF_DSYNC`, 137 direct and 131 with both. That does not pay for aligned writes.
- **Sending each block to two followers only,** in alternate pairs or with two on standby. It is the one way to halve a block's messages, and should save 25 to 37%. But a commit and a
  certificate then wait for both followers, where they now take the quickest two of four, and half of all feeds run a block late. Making the gap between blocks half as long again saves
  as much, adds less to a lock, and also makes fewer proofs. So the gap is the lever, and the governor sets it from the time of a commit. This is arithmetic, and was not measured. It was [built later](batching-for-followers.md).
- **A quarter of a core when idle.** Four ledgers make a block every `pace`, and 40 blocks a second cost about that by themselves. It needs a longer `pace`.

## The `production` profile

It builds, and took 28 minutes of processor time on the busy host. The program is 41 MB, against 55. Beside a release build of the same commit, in three runs, a block cost
from 18% less to 4% more, by role and run. The host was too busy to resolve the gain.
