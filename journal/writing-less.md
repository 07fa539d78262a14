# Writing less: differences, a compressed log and lazy observers

## The problem

In `cascade` on one machine the product wrote about 500 MB/s, against a goal of 150, and every ledger's commits waited behind that. Eight observers took 3.7 cores.
A venue replica's parts were 28 MB/s. In a crash at 8% of the size, a part of 4.3 MB was:

| | MB |
| --- | --- |
| Accounts that had changed, whole | 1.7 |
| New remembered results | 1.0 |
| Unchanged accounts, and results that would soon be forgotten, saved again | 0.8 |
| The shell, which does not grow with the load | 0.4 |
| Claims, seizures and the rest | 0.4 |

## Designs for the parts

| Design | Five replicas, MB/s | Cost | Outcome |
| --- | --- | --- | --- |
| Whole rows each second, in a chain of 16 | 140 | | As it was |
| **Differences each second, in a chain of 32** | **59** | A last copy of each busy row, about 80 MB | Built |
| Each second to the page cache, and a synced snapshot every 10 s | 60 (estimated) | A second chain, and 10 s of replay after a power cut | Not built |
| The same every 30 s | 32 (estimated) | 30 s of replay after a power cut | Not built |
| Only three replicas save each second | 85 (estimated) | After a restart the other two catch up at 0.4 times real time | Not built |
| zstd at level 1 on whole rows | 100 (from real parts) | Three times LZ4's processor time | Not built |

Only the first two keep every promise about restarts, so the others were weighed from sizes alone.

- **A difference** is the start and end that two copies share, and an LZ4 block of the middle with the old middle as its dictionary. An account's averaged 80 bytes with its header, against about 400.
- **The copies are only a cache.** A row without one is saved whole. So a load keeps none, and a row that rests for a round loses its copy.
- **Each row has an age,** and is saved whole before it leaves the chain. Rows take turns, but remembered results wait as long as they can. They live for 25 s, and so are saved once.
- **A load** reads all parts at once as before, and sets aside the rows that have differences. Putting those together took 0.10 s of a load of 0.72, for 358 MB of parts.

## The log

Commands repeat their deployment's id, and their integers are mostly zeros. On a real log LZ4 left 73%, and zstd 66%. The rest is signatures, keys and request ids.
The leader compresses a block once, so followers, observers and the network all gain. A write's header is 48 bytes, and there is no padding but the disk's own pages.

## Observers

| Change | Why |
| --- | --- |
| They make only the cuts that they save, which is one in ten, in a chain of eight | They sign nothing. Their cuts' thread fell from about 0.15 cores each to 0.04 |
| They write their log every 200 ms or 512 KiB, into files that are not filled first | Replicas hold the log until it is synced |
| They execute every 30 ms, and blocks share a job for their checks | Fewer wake-ups |
| They use no helper threads until they are 500 ms behind | A batch looked like a backlog, and helpers cost five times what they save |
| They read their copy back at an average of 2 MiB a second | Each had dropped its folder from the cache and read it all, as often as every 10 s. No count of writes showed that |

The price is up to 10 s more log to execute at an observer's restart, and 200 ms more lost if a ledger is restored from its folder. A standby is unchanged in both.

**They still check signatures,** at about 0.6 cores for all eight. A forged command can commit, and replicas then refuse it. An observer that ran it would go wrong, take a later snapshot, and leave a gap that nobody could fill.
Taking its follower's word would let one liar put forged commands in the records. The sound way is to have three replicas send the hashes of the entries that they found good, as they already store them. That adds about 100 ms of lag, and was not built.

## What it gains

`cascade` on 32 threads of a virtual EPYC, over the 38 s of the crash, from each thread's `schedstat` and `io`. This is the one run of five in which the host stole nothing, with observers at the usual priority.
The earlier figures are partly estimates, are from [other runs](where-the-time-goes.md), and were not alternated with these.

| MB/s | Before | After |
| --- | --- | --- |
| The venue's five logs, with partial pages | About 85 | 62 |
| Their parts | 140 | 59 |
| Their zeros | 17 | 18 |
| The fifteen collateral replicas | 37 | 37 |
| The venue's two observers: records, log and parts | About 55, 30 and 55 | 52, 28 and 12 |
| The six other observers | | 12 |
| **The device, by its own counter** | 438 before there were observers | **287** |
| The drill's figure, for the whole minute | About 500 | 247 |

The observers took 2.8 cores, against 3.7. A lock's p99 was 86 and 92 ms in the two quiet runs, which served 99.6 and 98.4%, so **no gain in latency was shown**. Their slowest 1% waited 20 ms for the home commit and over 50 for the venue's thread.

Four later runs also had the same day's changes to liquidation, feeds and the governor, so their latency is no gain of this alone. All served at least 99.98%.

| Observers | Cores stolen | Lock p99, ms | The device, MB/s | Observers' cores |
| --- | --- | --- | --- | --- |
| `--background` | 0.6 | 153 | 261 | 2.7 |
| The usual priority | 0 | 55 | 280 | 2.8 |
| `--background` | 0.2 | 52 | 274 | 2.8 |
| The usual priority | 0.4 | 64 | 279 | 2.9 |

So `--background` shows no gain now, and can probably go. In the first run the slowest 1% of locks waited 150 ms for their home commit. That was not traced.
The probes are in `4f9086468` and `1ccdc5f4d`. No change here was timed alone, and letting 64 turns of copying wait for the recorder, in place of 8, was not timed at all.

## Counting

Linux counts a whole unit of its cache as written when any byte of it is. Segments were filled in writes of 32 KiB, so a sync of 3,000 bytes counted as 35,500. With writes of 4 KiB it counts as 7,100, and takes the same time.
**That changed the count and not the disk's work.** By arithmetic it was about 110 MB/s of the old 500. An observer's reading back left units of up to 2 MiB, so it now drops them afterwards.

## What is left

1. **The disk's goal of 150 MB/s is missed.** The logs and records alone are 160. Records hold each block again, beside the observer's log. zstd over 30 records at a time left 74% of what LZ4 does, for about twice its processor time.
2. **Parts are twice their goal of 30.** New remembered results are about 22 of that, and are mostly hashes.
3. **Zeros** are written only until a log has grown to its usual length, which is most of this drill.
4. **Certifying** still takes 0.16 cores of a venue replica, as before: making differences costs what compressing and writing them saved. No function has a tenth of it. Drafting a record only if an account's positions changed might save a quarter.
5. **`restart-in-crash` still fails,** with 93.5% served against 95, and an outage of 2.8 s, in one quiet run. An earlier one, which was shedding before the kill, served 87%. The folders were open after 0.17 to 0.33 s, the states loaded after 0.95, and the log replayed after 1.73.
   The load was 0.35 s to read rows, 0.13 to apply differences, 0.07 for the root and 0.11 for indexes. Checking parts once would gain about 0.1 s, and was not built. Nor was a quicker replay.
6. **Tests that fill a log or an uplink** must use bytes that do not repeat. Three that repeated one recipient failed or never ended once the log was compressed.
