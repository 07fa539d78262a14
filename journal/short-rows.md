# Smaller cuts, made between blocks

**Problem.** In `cascade`, cuts took over a core of the one machine, and a trial with a cut every 5 s [served far more orders](the-leaders-thread.md). A restart read 1.1 GB of them.

## What a cut cost

These are from a real venue replica, late in the slide, at a quarter of full size and without LTO.

| | |
| --- | --- |
| A cut's 19 MB | Accounts 12.7, remembered results 4.8, claims 0.6, the shell 0.5 |
| The recording thread | LZ4 31%, SHA-256 25%, copying bytes 12%, and most of the rest in the certified trees |
| The executing thread | The rules 75%, copying rows 6.7%, finding and keeping results 5.8%, waking readers 3.5%, lanes and proofs 3.3%, the head 1.2% |

Most of those bytes were zeros, since a position's 46 bytes hold about 12 that matter. They were written, hashed and copied, and then LZ4 took them out.

## Short integers

Accounts and results are now stored with a count before each integer, and without its high bytes. The writer does that for any Borsh type, so no field of an account knows of it.
An account fell from 980 bytes to 350. What is left shrinks only by a fifth, so a chunk is compressed only if a sample of it shrinks by 40%. The others are LZ4 blocks of literals, which 0.2.0 reads too.

One recorded `cascade` at a quarter of full size, which had served 63% of its orders, was replayed through both builds at once, three times, with thin LTO on a busy Zen 5.
The figures are processor time, over sixteen cuts in the crash. The replay keeps every cut, so recording includes page faults that a replica would not have.

| | Before | After, `291af2c6` |
| --- | --- | --- |
| A cut, plain; stored, MB | 12.9; 5.7 | 6.2; 6.0 |
| Recording a cut, ms | 71, 67, 70 | 53, 45, 54 |
| Copying its rows, ms | 6.6, 7.4, 4.8 | 7.1, 5.9, 6.1 |
| Beginning it, ms | 0.2 | 0.2 |
| Loading all sixteen into fresh memory, ms | 877, 828, 854 | 670, 427, 494 |
| The same into used memory | 566, 508, 569 | 412, 388, 451 |

Results are kept in that form in memory too. A resting order's takes about 54 bytes, where it took 99. By arithmetic that saves 90 MB at 80,000 orders a second.

## Fetching the trees ahead

Updating a certified tree missed the cache at each of its last levels, one miss after another. A subtree with up to 32 changes is now fetched first, a level at a time.
In three more pairs of replays, the update had 795, 760 and 826 samples before, and 248, 244 and 225 after. In the last pair the fetching added 146, and the thread's time outside the kernel fell by 7%.
SHA-256 is now over a third of that time. The trees' hashes are a public format.

## Copying between blocks

Every block used to be followed by copying for a quarter of its time, even while others waited. So a thread that was 80% busy fell behind at the start of each second.
Rows are now copied while no block waits, and a block waits for one step of 256 rows at most. The quarter returns once a cut is a third of a second old, so that it ends under any load.

## Memory

In one `cascade` at a quarter of full size, each follower had another setting of the allocator. All but the last were near their peak before the crash, from the drill's loading of its traders.

| Setting | Resident at the end, MB |
| --- | --- |
| The default | 613 |
| `lg_extent_max_active_fit:40` | 578 |
| `narenas:1` | 518 |
| Freed memory given back at once, and no huge pages | 431 |

The default stays. With one arena, execution shares its locks with every thread that a full machine may preempt, and that cost was not timed.

## What lost

| Option | Why |
| --- | --- |
| Ledgers cut in turn, and not all at the start of a second (`b47db3be`) | It was not timed. It helps only ledgers that share a machine, and every statement of backing would wait for a later state and carry a second's messages |
| Storing only the bytes of a row that changed | It needs every row's last copy in memory, and the whole row is hashed anyway. Not built |
| Encoding rows on another thread, beside blocks | Every write would need a lock, or `unsafe`, to move 7% of one thread. Not built |
| Reopening the records while a restart loads its state | In two traces their writes and syncs took only 15 and 22 ms. Not built |
