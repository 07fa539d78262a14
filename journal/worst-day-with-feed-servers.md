# `worst-day` on separate machines, with observers and feed servers

## The question

Release 0.4.0 served 19 to 50% of `worst-day` with a machine for each replica, and traders saw their margin up to 40 s late. Since then records have moved to observers, feeds to feed servers,
and a slow leader is judged by the clock. One machine cannot give five venue replicas eight threads each beside the load, so only more machines can answer these:

1. What does `worst-day` serve now, and what binds first?
2. Does a trader see its margin within 50 ms of the venue's commit, while orders are shed and with a follower paused for 2 s?
3. What is `cascade`'s lock to margin there? The goal is 40 ms.
4. What happens through gateways, with 200,000 connections and a zone lost?

## How it was measured

The 16 machines were shared virtual ones, with AMD EPYC processors and IFMA, 2 ms apart. Their traffic goes through tunnels that use their own cores. The venue's replicas had 8 threads each.
Five machines of 6 held the three collateral ledgers and their observers. Two of 8 each held one of the venue's observers and a feed server. Three senders had 8 each, and so did the conductor with three relays.
Each run began with new ledgers, from `scripts/found-rehearsal` and `bench/role.sh`. Threads' times came from `/proc`, and stages from the replicas' metrics.

## Before the work on cores and the engine

These are single runs of `edba49a6`, with no gateways or faults. Both audits were clean. The hosts took up to 1.6 threads from a replica's machine, and 3.8 from a sender's.

| Scenario | Served, % | Lock to margin p50; p99, ms | Order p50; p99, ms | Proof p99, ms | Slowest seizure, s |
| --- | --- | --- | --- | --- | --- |
| `worst-day` | **57.5** | 64; **348** | 52; 182 | 78 | 1.4 |
| `cascade` | 100 | 42; **477** | 33; 121 | 79 | 1.0 |

| `worst-day`, each second | Orders served | Breaches | Share of time executing: a quiet follower, on four threads | The leader, on three |
| --- | --- | --- | --- | --- |
| Before the breaches | 350,000 | 0 | 0.47 | 0.76 |
| Late in the crash | 140,000 | 37,600 | 0.59 | 0.87 |

- **The leader binds.** Its machine also checks signatures and sends the log to four followers, so it has a helper fewer, and its executing thread waits for a core for 0.18 of each second. Helpers spin for over half of their time.
- **It sheds too soon.** Before the breaches the governor estimated 1.05 s of execution each second, where 0.76 was real.
- **Liquidation takes about 0.4 s of each second** on a quiet follower, by subtraction.
- **A lagging follower no longer collapses the feeds.** One was seconds behind late in the crash, and no replica had a subscriber. But at about second 80 every client left one feed server, and credits showed up to 8 s late while 444,000 feeds moved.
- **A slow leader gave way once,** during the loading.

## After it

These are of `9a67ea1c`, on another set of machines, whose hosts took up to 3.9 threads from a replica's. So they cannot be compared with the runs above. They are in order, and every audit was clean.

| Scenario | Served, % | Lock to margin p50; p99, ms | Order p50; p99, ms | Proof p99, ms | Slowest seizure, s |
| --- | --- | --- | --- | --- | --- |
| `worst-day`, with a follower paused for 2 s | **42.2** | 66; **1,655** | 33; 231 | 1,712 | 1.7 |
| `cascade` | 100 | 33; **123** | 29; 324 | 108 | 1.2 |
| `worst-day` | **52.6** | 95; **379** | 56; 230 | 377 | 1.4 |
| `worst-day` through 15 gateways, with 200,000 connections and a zone lost | **41.2** | 92; **25,428** | 102; never | 350 | 1.6 |

A run of `edba49a6` between the second and the third was ended by mistake at second 49. Until then it served 210,000 to 310,000 orders a second, and the runs beside it 80,000 to 370,000.
**So these machines show no gain from the shorter paths,** although the benchmark does.

- **The leader still binds.** Late in the crash it executed for 0.89 of each second on three threads, and waited for a core for 0.21. Quiet followers needed 0.45 to 0.61 on four. Its other threads and the tunnel take 3.5 of its 8.
  It did not give way, since any successor would carry the same load.
- **Liquidation is no smaller here.** There were 0.95 to 1.13 million seizures, against 1.08 million before. The benchmark's 39% fewer did not show, probably because a debt now waits only 300 ms.
- **Proofs waited for a block** for up to 2 s in the first run, while the leader served under 15,000 orders a second. Seizures' results and locks were then about 50,000 messages a second. That was not traced further.
- **Feeds kept up in that run.** The slowest 1% of locks took 38 ms from their venue block's cut to the trader, with the paused follower and another that was far behind. In the third run they took 461 ms.

### Through gateways

Ten more machines of 8 threads held the gateways, two to a machine, and more senders. The leader's machine and one with a replica of each collateral ledger were cut off for 25 s, from second 48. No gateway was lost, and no power.

Before the cut, credits showed in 110 to 170 ms at p99 under the full load, and refusals took 200 to 850 ms. The outage was 243 ms. [An earlier run](losing-a-zone.md) served 26%, with 17 million unknown outcomes against 12,858 here.
But about a twelfth of the lien operations waited for as long as the cut lasted. The slowest locks spent 7 s before their home block and 7 s before their feed, and 346,000 calls ended as `unreachable`.
That was not traced. Two hosts took 1.8 and 3.9 threads from followers meanwhile, so the venue had only two sound replicas. A gateway used 1.1 cores and 1 GB.

## What stands in the way

1. **Eight threads are four cores,** and a leader needs about 3.5 threads beside execution. Signature checks, sending the log and shedding would have to leave its machine, or cost half as much.
2. **Execution.** A quiet follower needs half of each second for a quarter of the orders and all of the liquidation. All orders would take it past a whole second.
3. **Clients or gateways that wait for a replica that is cut off.** Trace this first, on one machine with a partition.

## The rate that holds

The last rate that passed, 175,000 orders a second, is from one run before there were observers. One machine cannot give the venue's replicas eight threads each, so the same 16 machines must say:

1. What is the largest scale of `worst-day` that passes three times of three now?
2. At full size, with a follower paused for 2 s, how long after the venue's commit does a trader see its margin?

These are of `80a5ce8d`, in the order run, on another set of machines with IFMA. Every audit was clean.

| Scenario | Passes | Served, % | Lock to margin p50; p99, ms | Order p50; p99, ms | Cancel p99, ms | Slowest seizure, ms | Most threads stolen: venue; collateral |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `worst-day --scale 0.5` | Yes | 100 | 54; 213 | 29; 85 | 88 | 807 | 1.3; 3.3 |
| The same | Yes | 100 | 44; 120 | 20; 70 | 71 | 655 | 0.6; 1.3 |
| The same | **No** | 100 | 42; 91 | 27; **252** | **184** | 786 | 0.6; 1.3 |
| `worst-day`, with a follower paused for 2 s | **No** | **65.1** | 63; 247 | 66; **358** | **422** | 1,458 | 0.5; 1.3 |
| `worst-day --scale 0.4` | **No** | **98.3** | 34; 96 | 18; **246** | **193** | 1,573 | 1.2; 0.8 |
| The same | **No** | 100 | 35; **295** | 22; 65 | 61 | 647 | 1.8; 1.4 |
| The same | **No** | 100 | 35; 235 | 20; **166** | **140** | 664 | 1.6; 1.6 |
| `cascade` | Yes | 100 | 34; 69 | 30; 77 | 72 | 602 | 0.5; 2.7 |
| The same | Yes | 99.95 | 44; 426 | 33; 1,155 | 418 | 713 | 1.1; 3.6 |
| The same | Yes | 100 | 32; 91 | 18; 72 | 79 | 528 | 0.9; 2.8 |

**No scale that was tried passed three times.** At 250,000 orders a second every order was served in all three runs, and two kept every limit. The smaller scale did worse, so the hosts decide these tails more than the load does. None of the failures was traced.

At full size, 340,000 to 410,000 orders a second were served until the breaches began, and as few as 57,000 at their height. From the venue's block to the trader, the mean lock took 40 ms and the slowest 1% took 56.
Those stages compare different machines' clocks, which differ by about 20 ms, as the calm runs show. So they neither show nor refute a p99 of 50 ms.
