# What execution spends late in a crash

**Problem.** On one machine, `cascade` shed a tenth of its orders because the venue's executing thread [was full during liquidations](the-leaders-thread.md#what-binds-now).
The aim was to halve that work on one thread without changing any result. **It was missed:** the work fell by 11 to 14%.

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
| A search lists only the suspects that it may need, with no branch for each, and fetches them ahead | 2.8 |
| A cut's shell drops the levels and holders, which the next blocks had to copy | About 4, which is the rest of that build's gain |
| A book's best levels, and holders that an earlier round ranked, are fetched ahead | Under 2 |
| A seizure's plan keeps each span's first claim, and no iterators | 0.2, which is within the noise |

The benchmark holds a shell for a whole second and a replica for less, so a replica gains less from that change. The first five rows took the crash from 6.39 to 5.96 µs an order. These pairs have them all, though the last two rows lack the last change.

| In the crash | Before | After |
| --- | --- | --- |
| `cascade`, µs an order in blocks | 6.17, 6.32, 7.18 | 5.51, 5.42, 6.37 |
| The same in cuts | 0.36, 0.43, 0.49 | 0.31, 0.77, 0.85 |
| `worst-day` at 0.5, µs an order in blocks | 3.86 | 3.41 |
| `falls` at 0.5: seconds paused by 35% in 10 s, in 4 s and at once | 0.46; 3.1; 2.4 | 0; 2.7; 2.7 |

Where cuts took longer, the difference was the kernel clearing new pages for their rows. It showed in most runs of the new build, and its cause was not found. Counting it, the gain is 6 to 11%.
The pause after a jump is no shorter.

## Which blocks run long

Alone, none overruns by much. In blocks of 2 ms the crash's p99 was 2.4 ms and its slowest 5 to 12. On a full machine the mean was 4.6 ms, the p99 18 and the slowest 36, while the thread waited for a processor a fifth of the time.

Background work comes in the first third of the 200 ms between prices. Its steps take 0.9 to 3.1 µs, from the 5th to the 95th percentile of blocks. So a leader that has just learned a cheap step may allow three times too much.
That was not traced on a cluster.

## What lost

The allocator takes 7%, mostly in refilling its thread's cache. Collecting that cache a thousand times less often (`tcache_gc_incr_bytes`), and also making it about ten times as large, left 6.3% and 5.8%.
That would cost memory in every thread. They differ by a setting, so they have no commit.

## A second attempt

The aim was again a factor, with no change to any result. **It was missed again.** The crash takes 12% less in `cascade`, and 22% less in `worst-day`.

The host was a shared Zen 5 at a load of 55 to 370, where a trip to memory took 271 ns. Builds had thin LTO and took turns on one processor, as above. Every digest was unchanged.
Even so, two processes of one build can differ by several percent. I first reported 9% for one codegen unit from a single pair, and four pairs gave 4%.

| µs an order in the crash's blocks | `cascade ms=2`, four runs | `worst-day 0.5 ms=4`, two runs |
| --- | --- | --- |
| Before (`fd0dd896`) | 5.17, 5.23, 5.20, 5.24 | 3.19, 3.14 |
| Steps 1 and 2 (`dae37c65`) | 4.82, 4.78, 4.65, 4.83 | |
| And the venue built as one codegen unit | 4.61, 4.51, 4.57, 4.67 | 2.76, 2.75 |
| And step 3 (`811ca6e8`) | 4.60, 4.55, 4.48, 4.62 | 2.47, 2.48 |

A build took two to four minutes, so each step held several changes. The shares below are from one profile each, and are of the functions that a change touches.

| Step | Change | Share of execution before, and after, % |
| --- | --- | --- |
| 1 | A pass lists the makers that its takers will meet, and fetches them ahead. Before, each taker fetched the best maker, which an earlier taker had often taken | Forced closes on the book in `cascade`: 10.5, 9.3 |
| 1 | Trades off the book are fetched ahead, and a market's payers are in its book | Closes off the book: 5.5, 4.3 |
| 1 | Events and participants are built in place | Copying memory: 5.0, 3.2 |
| 1 | A market's first eight participants are searched for, and not hashed; positions are valued from packed marks | Not told apart |
| 2 | Phases sort by radix; a helper joins events while accounts settle; a cut's shell drops the index of totals | Not told apart |
| 3 | A bitmap finds an account's first 512 markets. It is where a long list's items were in the row | Searching in `worst-day`: about 6, 2.0 |
| 3 | A level holds its first three orders, and never moves | Not told apart |
| 3 | Holders are three sorted lists, and not a bitmap for each rank | Their moves in a sweep: 5.8, about 2.5 |

[Such a bitmap gained nothing before](worst-day-traffic.md#what-each-change-gained), under the serial engine. After loading, the venue holds 2 to 3% more memory.

A profile of a real replica, at a quarter of `cascade`, showed three costs that the benchmark lacks: the leader's look-ups of traders (3.0% of the thread), home releases (1.9%), and checking each
instruction's version (1.3%). The first two now fetch ahead, and the third is skipped under the newest version. They were not timed again.

**The sweep.** These are two runs of `falls` at full size, with two builds on each processor, which makes both slower. The goal of 2 s is still missed, and a jump gained nothing.

| Seconds paused by a fall of 35% | In 40 s | In 10 s | In 4 s | At once |
| --- | --- | --- | --- | --- |
| Before | 0.16, 0.16 | 5.9, 5.9 | 5.8, 5.7 | 4.6, 4.4 |
| After | 0.14, 0.14 | 3.3, 4.1 | 4.8, 4.7 | 4.7, 4.7 |

**What binds.** The profile is flat, but for fetching ahead itself, which has 15% of the samples in `worst-day`. Each instruction probably waits for the virtual machine's page tables.

| Lost | Result |
| --- | --- |
| Fetching twice as far ahead | Within 1%. It differs by constants, so it has no commit |
| Fetching for groups of 4 to 32 items at once, so that those waits overlap (`011a12c7`) | Within 2% in the crash. It gained 5% in `worst-day` before the breaches, and nothing in `cascade` |
| `-C target-cpu=x86-64-v3` | 5.32 µs against 5.24, in one pair |

Boxing `PlaceWith`'s options was not built. It would save about one line of memory for each instruction, and `Instruction` could no longer be copied.
