# Executing a real cluster's blocks

**Problem.** Seven processes execute every block of the venue, at half a core each late in `cascade`. Version 7 also made a third more seizures, and blocks took 9 to 26 ms at p99.
The aims were to remove those seizures, to bound a block, and to take a quarter off execution. **All three were missed.** Execution fell by 3 to 5%.

## How it was measured

An observer's records of one full `cascade` were executed again on one thread, with the ledger's frame and proofs, and without cuts (`fb5aa7cd`). Another thread decoded each block, a third freed it,
and 3 MB were read between blocks to empty the core's caches. Every block had the effects that its record has. The late crash is 2,817 blocks from seconds 29 to 40, on a host that was busy enough to make them long.

The host was a shared Xeon at a load of 50 to 290, and builds had no LTO. Runs in turn differed by 7%. So the builds ran at once on one processor, each counting its own time, and that was done on three processors.
Two copies of one build then differed by up to 2%, in favour of the one that started later. The table has the order that favours the old build.

| µs a command, on each processor | Before | After |
| --- | --- | --- |
| The venue, late in the crash | 4.46, 4.47, 4.31 | 4.32, 4.32, 4.16 |
| The venue, after the crash | 5.14, 6.15, 5.41 | 4.98, 6.03, 5.27 |
| A collateral ledger, in the crash | 9.61, 9.32, 9.55 | 8.94, 8.69, 9.27 |

A build took 4 to 25 minutes, so the changes were built together. Each one's gain is the fall in the samples of the functions that it touches, in one profile each.

| Change | Gain, % of the venue's execution |
| --- | --- |
| A filter of 2 KB says that an account has no unreported lock, where each review of a breach walked a tree for each asset | 1.6 |
| Commands, their instructions, sessions and results' buckets are fetched a few commands ahead, in the loop that judges them | 1.6. LTO already inlined some of this, so a release gains less |
| Only three kinds of event are asked which settings they outdate | 0.7 |
| Receipts are built in place if every command is new | 0.1 |
| The list of events shrinks only if half of it is spare | Not told apart. Shrinking took 0.6 in a replica |
| A saved command's signer is weighed only if the command needs a slot | None, but about 5% of a collateral ledger's |

## Where the time goes

A least-squares fit of each block's time to its counts, late in the crash:

| Work | µs each | Share, % |
| --- | --- | --- |
| A command | 1.8 | 39 |
| A maker that an order meets | 2.3 | 20 |
| A background step | 1.4 | 14 |
| A seizure, beyond its step | 1.7 | 5 |
| A breach, beyond its part of a step | 0.8 | 2 |
| A proven message | 1.8 | 8 |
| The block itself | 83 | 6 |
| New prices | 250 | Under 1 |

**A replica is not three times slower than the benchmark.** The benchmark's 1.8 µs is an order alone, as in the first row. A crash adds 0.6 trades and an eighth of a seizure to each command, and the benchmark's own `cascade` takes 4.7 to 5.7 µs an order.
Without the 3 MB between blocks, one run took 9% less, which is about the noise of runs in turn.

**Instructions bind.** Callgrind counts 21,000 for each command, apart from hashing, and no function has over 4.5% of them. That is about 2.5 µs at three a cycle, and the thread runs about half as many.
The dearest function values positions, at about 45 instructions each.

## The extra seizures are the price of a fix

Version 7 [pays a debt that could cure its breach](seizing-less.md#version-7), where version 6 closed a position. In the benchmark's crash (`cascade ms=2`, with and without `v6`):

| | Version 6 | Version 7 |
| --- | --- | --- |
| Seizures | 167,000 | 265,000 |
| Breaches | 238,000 | 325,000 |
| Deleveraged in the whole run, $ millions | 695 | 676 |
| The venue, µs an order | 4.28 | 4.48 |

That compares whole versions, and no build left out that rule alone. It agrees with what the rule was expected to cost.

The rule assumes that the asset with the largest haircut pays. I guessed that a quarter of the extra seizures take a stablecoin instead, and cure nothing. So the seizures were planned first, and made only if those very claims would cure (`90ba95fb`).
That left 263,800 of 265,200, and 150,500 of 150,900 in `worst-day 0.15`. It was not worth another rule.

Letting such a debt wait for the next price, with no close, was dropped on paper. It would be seized then anyway, and by then it might no longer cure.

## Long blocks are long because they are full

I looked for work that no step counts, and found little. For blocks of over 3 ms, the time was 0.83 to 1.55 of the fit above, from the 5th percentile to the 95th. New prices add a quarter of a millisecond.

The slowest 1% took 7.4 ms on average, and held 1,660 commands, 740 makers and 500 background steps. Each was cut 5 to 17 ms after the block before it. So the leader had been held up, and then put all that had waited into one block.
Only the leader can bound that, by cutting several shorter blocks.

Background steps are still uneven. A seizure takes twice the time of an ordinary one, and four reviews that each find a new breach take three times. Most long blocks have all kinds, so no weight was changed.

## What else lost

| Tried | Result |
| --- | --- |
| Every prefetch into the second-level cache only | 5.33, 5.32 and 5.45 µs, against 5.38, 5.35 and 5.42 |
| Every prefetch for writing | 5.41, 5.42 and 5.50 |
| No prefetch at all, to see what they are worth | 7.3 and 7.5, against 5.6 and 5.1 |

These were made by changing the opcodes in the built program, so they have no commits. Earlier entries blame the virtual machine's page tables. On this host, following pointers across 1 GB of huge pages took 8 ns a step while their lines stayed in the cache, so it is not they.

## What is left

- A fifth of a collateral ledger's execution is inserts into and removals from persistent B-trees, such as those of liens by serial and by end. All its replicas together spend about 0.1 core on that.
- Sorting by account and market is 3% of the venue's instructions, and the allocator 5% of its time.
- Nothing else is worth over 2%. A quarter needs a better compilation of the whole, or rules that do less.
