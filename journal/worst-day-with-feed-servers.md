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
