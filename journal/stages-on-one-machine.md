# Where the time goes on one machine

## How we looked

Every replica times each stage of a block (`docs/monitoring.md`), and `bench/stages.py` sets those beside each
thread's processor time and wake-ups. The figures are from an otherwise idle virtual machine with 32 AMD EPYC
threads, running all 20 replicas, the relays and the load. The scenario is `cascade` cut to 16 s: orders double
to 80,000 a second at 2 s, and 20,000 accounts breach at 13 s. Ranges cover three runs, taken alternately.

## The first trace

| | `1d94783` | `10ea4ed` |
| --- | --- | --- |
| Orders served | 72 to 85% | 78 to 85% |
| Lock to credit, p99 | 1.8 to 6.5 s | 0.46 to 0.87 s |
| Cores in use | 24 to 26 | 26 |
| Wake-ups a second, a collateral leader's runtime | 3,350 to 3,450 | 1,760 to 1,910 |

Both miss the headline: the venue answered 40,000 to 70,000 orders a second and shed the rest. The second commit
gives a replica one runtime thread in place of two, reads the venue's indexes ahead, and links with thin LTO.
Its gain in orders served is inside the noise.

Of the 26 cores, checking the venue's signatures took 9.5, the three collateral ledgers 7, the load and its audit
4.9, and executing the venue's blocks 2.6.

| Stage, at `10ea4ed` | Collateral leader, mean | Venue leader, overloaded, mean |
| --- | --- | --- |
| Signature check | 0.7 ms | 14 to 16 ms |
| Waiting for a block | 1.3 to 1.5 ms | 21 to 24 ms |
| Replication and sync | 2.7 to 4.9 ms | 39 to 44 ms |
| Waiting for execution | 0.4 to 0.6 ms | 29 to 34 ms |
| Execution | 0.2 ms | 8.6 to 9.5 ms |
| Signing | 1.2 to 1.6 ms | 21 to 36 ms |

A signature cost about 30 µs of thread time there, against 11 to 13 µs on an idle core of a similar machine. A later
machine of this kind turned out to lack AVX-512 IFMA, and its threads may share cores.

## What was changed for it

- **A block has a price whatever it holds.** At 400 orders a second, with a block for each, the five venue replicas
  used 2.6 cores, most of it on waking threads. The design's "no batching timer" therefore became a cap on the
  rate: after a burst of 16, blocks that are not full come 2 ms apart at the venue and 5 ms apart elsewhere. Light
  load is still cut at once.
- **Blocks are half the size**, and the pool that checks signatures runs at a lower priority, so that a proof
  waits behind less.
- **The log is zero-filled in small writes.** Linux had cached it in large units, and each sync walked a whole one.
- **Results for resends** moved out of a persistent trie (`resends.md`).

## The next limit is the disk

With those changes, and the followers' signature checks taken out as an experiment (`checking-signatures-once.md`),
a collateral ledger cut 190 to 205 blocks a second in place of 410 to 440. The three together used 5.1 to 6.1 cores
in place of 6.7 to 7.3, and a lock's wait for its block rose from 1.4 to 4.3 ms.

The headline was still missed, with a fifth of the processors' time idle. The 20 replicas wrote 425 to 555 MB a
second to one virtual disk, and the venue's replication took 10 to 41 ms on average. By estimate most of those bytes
are five copies of the venue's records and snapshots, and not its log. Compressing both is the next thing to try.
The venue's execution thread was 70 to 77% busy, so it is the limit after that.

## A bubble in the pipeline

Execution was idle 40% of the time while orders were being shed. The leader stopped cutting at two unexecuted blocks,
so after a burst of commits nothing was being replicated, and execution then waited out a whole commit. `73eadf6` allows
640 KiB there and twelve batches of signature checks in place of six, and takes snapshots half as often.

| Every replica checking | `5fd6ef3` | `73eadf6` |
| --- | --- | --- |
| Orders served | 76 to 84% | 91 to 99% (98.96% at best) |
| Lock to credit, p99 | 0.38 to 0.57 s | 1.3 to 8.1 s |
| Proofs, p99 | 0.22 to 0.35 s | 0.45 to 0.71 s |
| A follower's wait for execution, mean | 34 to 53 ms | 67 to 111 ms |
| Cores in use | 25 to 26 | 26 to 27 |

This is a trade, and both sides miss. More orders get through, but 50 to 90 threads are then waiting to run, and the
followers, which serve the feeds, fall behind. Lock to credit is far above the proofs' time, probably because a feed
stays on a follower that lags: the leader slows down for a lagging quorum, but not for one replica. The deeper
pipeline stays, because the bubble would also cost throughput where processors are not short. [Where to queue](where-to-queue.md)
and [moving feeds](moving-feeds.md) take it from there.

## Wrong guesses, and what was not tried

- Overflow checks in release builds do not slow the curve arithmetic: 15.0 µs a signature with them and 14.5
  without, in batches of 96, best of 200. Together with one codegen unit, turning them off did
  [gain 8%](venue-memory-layout.md).
- `ring` signs more slowly than `ed25519-zebra` here (33 against 22 µs on a busy machine), so it would not have
  lightened the load generator.
- `commonware-cryptography-curve25519` is reported to check a signature in a third of the time, but only with
  IFMA, and is slower without. It was [timed alone](signature-library.md), and not tried in a replica: it calls itself alpha, and it frames every message in its own way, so each
  client's signed bytes would change.
