# What execution spends late in a crash

**Problem.** On one machine, `cascade` shed a tenth of its orders because the venue's executing thread [was full during liquidations](the-leaders-thread.md#what-binds-now).
The aim was to halve that work on one thread without changing any result. **It was missed.**

## Where the time went

This is a profile of `374d443b` in the benchmark's crash, with thin LTO, in blocks of 2 ms.

| Part | `cascade`, % | `worst-day` at 0.5 and 4 ms, % |
| --- | --- | --- |
| Traders' commands | 38 | 47 |
| Planning and making forced closes | 25 | 25 |
| Seizures | 9 | 7 |
| The search for breaches | 10 | 8 |
| Reviews | 7 | 6 |
| Locks, seizures' results and the totals by owner | 8 | 5 |

No line had more than 2% of the samples, and most of the dearest wait for memory. An account is closed only until its breach is cured, so a slide breaches it again and again:
`cascade`'s last 19 s have 362,000 breaches and 288,000 seizures. Closing further would save work, but it would take more than the rules allow.

## How it was measured

The host was a shared EPYC of 32 threads at a load of 30 to 80. Builds that ran at once on different processors differed by a quarter, which hid every gain.
So they took turns on **one** processor, with `taskset`, and each counted its own processor time. They then meet the same neighbours, and evict each other's cache as replicas on a full machine do.
The command is `cargo bench -p tidewater-venue -- cascade ms=2`. Every build printed the same digest.

Builds held several changes each. A change's own gain is the fall in the samples of the functions that it touches, as a share of all execution before, in one run.

| Change | Gain, % |
| --- | --- |
| Positions and claims are valued in 64 bits where they fit, with no division | 1.1 |
| Holders are moved 512 at a time, and not 128 | 1.6 |
| The totals by expiry are changed 512 at a time | 1.7 |
| A close ranks only the positions whose books have something | 1.1 |
| A shard fetches the next accounts while it judges one, and not 32 at once | About 0.5 |

Together they took the crash from 6.39 to 5.96 µs an order.

## What lost

The allocator takes 7%, mostly in refilling its thread's cache. Collecting that cache a thousand times less often (`tcache_gc_incr_bytes`), and also making it about ten times as large, left 6.3% and 5.8%.
That would cost memory in every thread. They differ by a setting, so they have no commit.
