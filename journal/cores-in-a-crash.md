# Where the processors go in a crash

**Problem.** One machine of 32 threads runs all twenty replicas in `cascade`, and it is full, which is most of a lock's p99. The goal is 10 cores for replicas and relays. **It is missed.**

`bench/roles.py PROGRAM bench/faults-at-the-peak.toml 8-19` reads each thread's time at 80,000 orders and 6,000 lien operations a second. The machines had no IFMA and ran nothing else.

## Each change by itself

Figures are the replicas' cores at the peak, for each run. Rows in one group alternated on one machine. They are from before blocks ran in phases.

| Change | Before | After | Also |
| --- | --- | --- | --- |
| [Attestations that hold under load](attested-trades.md#on-a-full-machine) | 18.4, 18.1 | 16.9, 17.3 | It saved 2.5 cores of checks, and kept up with the orders. Commits became quicker, so the collateral ledgers cut 250 blocks a second and not 190, which took 0.9 back |
| The venue's proofs leave every 20 ms, and not with each block | 18.8, 18.1 | 17.9, 17.9 | The first run was overloaded. So the gain is about 0.2, without the relays' |
| A collateral ledger's blocks are 6 ms apart | 17.9, 17.9 | 16.5, 16.6 | The median lock fell from 17.2 ms to 15.6, and the median order from 22 to 15 |
| Trades are checked at normal priority | 17.9, 16.6 | 17.9, 16.5 | No change |

The last three have switches in `24812f1c`. **A freed core is spent on more blocks,** since gaps follow the time of a commit. So a saving shows in the total only once the gaps are at their limits.

## What is left, at 16.5 cores

| Part | Cores | Its floor, and why it is not nearer |
| --- | --- | --- |
| Two checks of each order | 3.7 | 23 µs each, in the library. Only other arithmetic, or fewer signatures, would cut it |
| Venue followers' decoding, hashes and certificates | 0.9 | |
| Execution, five times | 2.3 | [The engine's](cheaper-execution.md) |
| Venue replication, leading, connections and log | 3.5 | 430 blocks a second, and two feeds for each account |
| Records and cuts, five times | 1.6 | Half is LZ4 |
| Fifteen collateral replicas | 4.1 | About a quarter is signatures, which every replica must check |

## What lost

- **The program's code in huge pages.** A collateral replica's profile is flat, and each wake-up starts on cold caches, so misses of the instruction TLB were suspected. A preloaded library copied the code into
  anonymous huge pages. In three pairs of simultaneous runs a block then cost 5 to 13% **more**, probably since twenty processes no longer shared their code in the caches.
- **Quicker compression.** These are MB/s and the stored share, for real records and cuts, with the reference libraries. Speed comes only with nearly as many more bytes, which the shared disk must then write.

  | | Records | Cuts |
  | --- | --- | --- |
  | LZ4, as now | 725; 0.48 | 789; 0.44 |
  | LZ4 with acceleration 8 | 851; 0.54 | 929; 0.48 |
  | With 32 | 1,330; 0.74 | 1,096; 0.66 |
  | Zstandard at -5 | 751; 0.48 | 845; 0.43 |
  | At -20 | 1,122; 0.68 | 1,367; 0.56 |

- **A cut every two seconds** should save 0.45 cores, and add a quarter of a second to a restart. This is arithmetic.
- **Sending blocks late to one follower** should save 0.65 cores, but a commit would wait for the second of three and not of four. This is arithmetic too.

## The frame's share of execution

With ten orders a command, one profile of 830 samples put 2.7% of the executing thread in lanes, 2.1% in finding and forgetting results, 1.0% in writing them, and 1.7% in applying proofs.
Forgetting and writing results now run on a helper, beside the lanes, and each link's lane is hashed on a thread of its own. A block's commands are freed by its last reader.
That saves no processor time, and counts only where [helpers run](../crates/rules/runner/src/lib.rs). Its gain was not timed by itself.

Records took 0.24 cores at 230,000 orders a second in `flood`, so 500,000 should take about half of their thread. Once they pass their bound, another thread summarises them,
at 118 MB of stored records a second on a fast host. The target should write about 75.

## With phases, helpers and certified cuts

The same kind of machine then needed 19.3 to 20.4 cores at the peak, in four runs, and no longer served it. Helper threads took up to 3 cores in a trial of a rule that woke them sooner, while the executing thread hardly gained.
Cuts took 1.2 to 1.4 cores at the venue and 0.4 to 0.9 elsewhere, against 0.9 and 0.15. Once execution is the limit, senders take turns and batches split, so an order was checked 2.7 to 4.5 times.
Gathering each batch for 2 ms, and not 1, saved 0.3 cores in one pair of runs, and was not kept.

## Longer gaps between blocks

With gaps of up to 5 ms at the venue and 10 ms elsewhere, and gathered writes, replicas and relays averaged 16.5 cores against 17.9. Orders served were 90.1% against 88.8%,
but a lock took 26 ms at the median and 157 at p99, against 23 and 111. That is one run each of the first 51 s of `cascade`, without helper threads, and the host took seven times as much time from the first.
So the saving is likely, and a lock's gain is not. **It was not kept.** Commit `c02ffbd6` has the switches, and two that were never run: for threads' priorities, and for how often a sender wakes.

A collateral replica's main thread still has a flat profile. At 3,000 operations a second, the kernel took 27%, checking commands and proofs 13%, and execution 11%.

## A third pass

A 26 s cut of `cascade`'s peak ran six times at full size, on 32 threads without IFMA. Every audit was clean. The baseline is `60389714`, and `f133518b` has the changes, the switches and the scenario.
It was also built with one unit of code for each crate, and without overflow checks in libraries. Those two settings were not kept, so the shipped gain may be a little smaller.

| Run | | Replicas' cores | Of those, helper threads | The rest | An order's median, ms | Lock p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | The baseline, while the host took processors away | 18.4 | 1.3 | 17.0 | 21.9 | 61 |
| 5 | The baseline | 19.1 | 2.8 | 16.3 | 17.5 | 47 |
| 2 | The changes below | 18.4 | 2.9 | 15.5 | 17.0 | 46 |
| 3 | Also [a cheaper drill](cheaper-drill.md#waking-once-a-millisecond), and collateral blocks up to 10 ms apart | 18.9 | 3.4 | 15.5 | 15.3 | 41 |
| 6 | Also batches of trades 2 ms apart | 18.9 | 4.1 | 14.8 | 16.4 | 43 |
| 4 | Run 2 with those batches, and one late follower on each collateral ledger | 18.5 | 3.9 | 14.7 | 16.8 | 44 |

**The total did not fall, because execution's helper threads grew into the freed cores.** These runs are from before helpers were limited to idle processors.

| Change | Its threads' cores, in run 5 and then in runs 2 and 3 |
| --- | --- |
| A block's attestations are checked in one batch, with [shorter weights and sums in parts](signature-library.md#shorter-weights-and-sums-in-parts) | All checks: 5.09, then 4.77 and 4.75. Alone, three pairs of attestations took about 70 µs together, and 140 apart |
| A map's root changes and hashes each bucket in one visit | Collateral ledgers' cuts: 0.35, then 0.25 and 0.26 |
| Records are encoded and compressed in buffers that are kept | 0.87, then 0.83 and 0.81 |
| A collateral block's liens and holdings are fetched ahead | Their main threads: 3.07, then 2.95 and 2.91. That includes cheaper checks in place |

| What was not kept | Why |
| --- | --- |
| One unit of code for every crate | Threads whose code had not changed gained 3% at most, and the build took 679 s against 273 |
| No overflow checks in libraries | LZ4 alone ran at 863, 622 and 783 MB/s against 754, 608 and 604, but the records' threads gained 0.05 cores at most |
| Collateral blocks up to 10 ms apart | Nothing changed, since commits were quick enough to keep the gap near 6 ms |
| Batches of trades 2 ms apart | It saves 0.34 cores of checks, and adds a millisecond to an order |
| Sending blocks to one collateral follower every 30 ms | It saves about 0.2 cores, a third of the estimate above. It would also need a rule for when another follower fails |

**What binds** is the number of blocks. At a quarter of full size, replicas and relays still took 7.5 cores on a faster host. A collateral replica's main thread then spent 22% in the kernel,
about a quarter in Tokio, futures and openraft, and 8% on signatures. No function of ours took 1%.
