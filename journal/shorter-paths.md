# Shortening the path of an order

**Problem.** `worst-day` leaves 2 µs an order for everything, and its late crash took over 3 on one thread. The aim was half the time of 0.4.0, on one thread and on four, and 1 µs on four with the
ledger's frame. **It was missed.** The venue's part fell by about a sixth, with the same results. [A second attempt](#a-second-attempt) took another tenth.

## What the benchmark left out

A replica seemed to pay three times what the benchmark showed. These are the causes that were found.

| Cause | Size |
| --- | --- |
| Its allowance of 200 steps a millisecond left 168,000 accounts in breach. It is now 1,000 | It had closed about a third of what was due |
| It averaged the whole crash. The last 24 s are now a phase | The venue took 2.26 µs an order in the first 15 s, and 3.60 in the next 6 |
| It had no frame, and its headline left out cuts | 0.18 and 0.18 µs in `worst-day`. In `cascade`, where each order is a command, 0.9 and 0.5 |
| Its events reused one warm buffer, where feeds keep a replica's | The copy out of that buffer took 2% |
| It serves every order. Liquidation is about 40% of the late crash, and does not shrink when orders are shed | By arithmetic, serving a fifth of the orders makes each seem up to 2.6 times as dear |
| It ran on quiet cores | One build took 3.1 µs at a load of 20, and 4.9 at 40 |
| Its helpers had cores. A helper that loses its core in mid-task holds up the phase | With compilers on the same four cores, four threads took 7.1 µs and one took 4.9 |

It still leaves out checking proofs, and cutting the frame's tables. No record of a full-size drill was replayed against it.

## How it was measured

`cargo bench -p tidewater-venues -- save=FILE ms=2` writes the state and the first 6 s of the late crash, and `replay=FILE` times the last 5 of those. That has 2.5 million orders, 876,000 trades,
226,000 breaches and 168,000 seizures. The host was a shared Emerald Rapids without hardware counters, at a load of 40 to 100. Builds had no LTO.
They ran at once on **one** core, each counting its own processor time. Two cores then agreed within 1%, where runs in turn differed by half. Every digest was unchanged.

| The venue, µs an order | Before | After | Change |
| --- | --- | --- | --- |
| Step 1 | 4.33, 4.31 | 3.69, 3.66 | −15% |
| Step 2 | 3.48, 3.48 | 3.41, 3.39 | −2.4% |
| Both, in the crash of `cascade ms=2` | 7.12 | 6.54 | −8% |
| Both, in the late crash of `ten-makers 0.2 ms=10` | 4.39 | 3.78 | −14% |
| Both, when twenty makers cancel and quote (runs in turn) | 0.84 | 0.55 | −35% |

A build took four to six minutes, so each step held several changes. The shares below are of the functions that a change touches, from one profile each, in percent of the time before step 1.

| Step | Change | Before; after |
| --- | --- | --- |
| 1 | A quote changes in its place, and keeps that place when it empties. Its reserve is worked out in 64 bits. An account's first 24 orders are found by a byte of each name, with no index. A batch gets its room at once. The path of a plain order is inlined apart from the others | Admission: 16.8; 12.5 |
| 1 | A batch has its account's short lists fetched whole, and not instruction by instruction | Fetching for admission: 4.3; 1.7 |
| 1 | Events are written to the list that the block hands over | The last copy: 2.3; 0 |
| 1 | A level's run holds 256 orders, and a busy book is not fetched again for each job | Books, and fetching for them: 8.9; 7.0 |
| 1 | Settling values a market twice, however much changed. The remembered exposure is in 64 bits | Taking fills over: 6.6; 5.5 |
| 2 | A position is valued in 64 bits. A close at the mark or better is cleared without valuing its account. A review of a sound account ends early | Not told apart |
| 3 | A block's accounts are found on all threads | 0.5% of one thread's time is no longer serial. Not timed |

The short path is the general rule, inlined where the order is known to be plain, so there is no second definition. The 64-bit paths test their range and fall back, so they need no bounds on money.
A seeded test compares them with 128 bits, and debug builds compare every reserve.

**Four threads were not timed.** The host had no four free cores, and the one run on a quiet machine ran out of time while building. The figures are against the start of 0.5.0, whose engine is that of 0.4.0 with the rules of version 6.
`v5` runs 0.4.0's own engine in the same benchmark.

## What lost

| Tried | Result |
| --- | --- |
| Fetching whole rows only into the second-level cache | 3.40 and 3.41 µs, against 3.41 and 3.39. It differs by a constant, so it has no commit |
| Larger slabs in the allocator (`slab_sizes:1-3584:16`) | 1.2% quicker, which is not worth the memory. It is a setting |
| Taking a market's starting exposure from its participant (`6ab713924`) | Wrong. An amendment changes that quote before it is judged. Three of the venue's tests caught it. The digest and the money search did not |
| Making room for a whole batch in every round | An account that places and cancels one order fifty times took 2.84 µs an instruction, against 2.36. Only a first round does it now |

## What binds

After step 1, no line has more than 1.4% of the samples.

| Work | % |
| --- | --- |
| Traders' trades, with their settling and reviews | 22 |
| Forced closes, with their planning and reviews | 24 |
| Admission | 17 |
| Resting and cancelling on the books | 10 |
| Seizures, locks, results and the totals by owner | 12 |
| The search, and reviews after it | 9 |

So trades are over two fifths, at about 4 µs each. A side of one is valued four times in its market and twice as a whole, and passes through a participant, a start, a sheet and a settlement.
No such piece is worth more than 2%. Halving needs fewer pieces.

Shards are even enough. Their times on one thread, dealt to four as the pool would, fill 80% of their phases. Forced closes fill 68%, since an order in a deep book meets more makers than its weight says.

## A second attempt

The plan was a redesign: one record for each account and market, orders of one line, and money in 64 bits. A count of instructions changed it, and **the aim was missed again.**

**Instructions bind, more than memory.** Callgrind counted 10,600 for each order of the late crash, which is about 1.2 a cycle. A tenth of the accounts took as long for each order as all of them.
A plain place took 2,100 in admission, a cancel 1,000, and a trade 7,800 in its market and 5,400 in settling. So the work went into shorter code, and few sizes changed.

These are the same replay and method, with thin LTO, at a load of about 95. Every digest was unchanged. `fine` has ticks a hundredth as wide, at scale 0.3 with `ms=4`.

| The venue, µs an order, on two cores | Before | Step 4 | Step 5 |
| --- | --- | --- | --- |
| The late crash | 3.50, 3.57 | 3.27, 3.36 (−6%) | 3.17, 3.26 (−9%) |
| The same with `fine` | 3.99, 4.06 | 3.40, 3.46 (−15%) | 3.34, 3.39 (−16%) |

A build took 4 to 10 minutes, so each step held several changes. The counts are of the functions that a change touches, in about 330 blocks of that replay. The two windows differ by 7% in length.

| Step | Change | Instructions an order, before; after |
| --- | --- | --- |
| 4 | A stake is valued in 64 bits, from its place, and the remembered exposure is updated without widening it | Taking fills over: 780; 570 |
| 4 | A maker that had forgotten its exposure takes the one that its market added up | Touching after forced closes: 230; 75 |
| 4 | A fill that is plainly covered is cleared in 64 bits (`covering.rs`). A reserve skips an empty side. A participant is found by one bucket | Clearing: 1,050; 880 |
| 4 | Admission keeps the reserve that it has just checked, and finds the band in 64 bits | Admission: 2,070; 1,800 |
| 4 | Commands are sorted, and not each request by market and turn | Routing and sorting: 195; 80 |
| 4 | [Levels are in a B-tree of two levels](#a-books-levels), and an order that joins the end of a queue skips the search | Changing levels: 370; 275 |
| 5 | Names are compared sixteen at a time. Lists of markets have a Bloom filter. Small functions are always inlined, since the compiler took deep calls for cold. No refusal is built for an order that passes | Not told apart |

Later changes are a large maker's exposure being added up once in a pass, and what a search reads being in the first nine lines of a row. A market's forced orders are also weighed in full when markets are dealt to threads.
That weight had stopped at 21 orders, so the busiest markets shared one shard.

### A book's levels

A profile of a real `worst-day` had the tree of far levels as the helpers' top function, and the benchmark never reached it. The drill's markets have dear prices, so a busy side has thousands of levels, where the list held 255.
Now a side is a list of leaves of up to 64 levels, with the best leaf in the root. Any level is found without a mispredicted branch, and can be fetched ahead. It gains about a tenth with `fine`, and little without.

A hash index in front of the short list was dropped on paper, since it would have left the tree. So was an array by tick, which suits only narrow books.

### Money in 64 bits

The tested range stays, and money has no bounds. `Exposure64` holds up to $144 billion, and anything larger is worked out in 128 bits as before. What a narrow `Usd` could still gain is under the prototype's 11%,
and it would make an overflow, which stops every replica, reachable from any command or price that a bound had missed.

### Not built

| Idea | Why not, by estimate from the counts |
| --- | --- |
| One record for each account and market | It saves a search of 25 instructions a few times an order. But the search for breaches would then follow a pointer to the sizes that are now in the row |
| Orders of one line | An order has 67 bytes without its options. Unpacking it three times would cost about what the line saves |
| A second, fused path for a plain place or fill | About 1.5% and 3%, for a second copy of their rules |
| The maker's slot kept in the book | 1.5% |
| Admitting one account on several threads | Each instruction's margin depends on the last. It needs a new rule that shares the margin among markets. In `ten-makers` the busiest account is about 0.25 µs of each order's time, and in `worst-day` 0.06 |

### What binds

The profile is as flat as before: no line has over 1.4% of the samples. After step 4, admission is 18% of the late crash, or 0.54 µs on this host, where the aim was 0.35. A trade takes about 3 µs.
Fetching ahead is 14%, adding up accounts after a price 6%, and the allocator about 4%. A plain place still runs some 1,700 instructions, of which no check has over 150. A quarter of admission's own are moves to and from the stack.

Profile-guided optimisation is the one large step that is left, and was not tried. It needs a second build for each package, since a stored profile goes stale with any change and `cargo build` cannot name it for the workspace's crates alone.
