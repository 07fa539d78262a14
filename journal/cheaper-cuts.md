# Cheaper cuts: hashing side by side

## The problem

Late in `cascade` the threads that record cuts took 1.9 cores: 1.1 at the venue's replicas, 0.6 at the collateral ledgers', and 0.2 at observers. SHA-256 was 40% of that.
The aim was under 1.0, with no worse proven reads, statements or restarts. **It is met on a quiet host, at 0.88.** The goals for memory and the disk are still missed.

`859bb824` has the probe. It replays an observer's records of a full-size `cascade`, makes a cut each second, and times each thread. Figures are processor time in seconds 50 to 56 of those records, which are the middle of the crash.
The builds had no LTO, and ran side by side on a busy 2.8 GHz Xeon with SHA instructions and AVX-512. So compare only within a column.

| One second's cut | The venue | The largest collateral ledger |
| --- | --- | --- |
| Rows, with those that are saved only for their age | 40,000 accounts, 31,000 lists of claims and seizures, and 21,000 in maps | 31,000 in maps |
| Where SHA-256 went (counted from those) | Rows 35%, trees above them 25%, certified trees 40% | Rows 15%, buckets 55%, certified trees 30% |

A map's row hashes were in 4,096 buckets. A few thousand changes touched nearly all of them, so a collateral replica hashed every row's hash again each second.
The floor is one pass over the changed rows and one over the certified leaves and their paths. That is about 35 ms at the venue, and 7 on that collateral ledger, if memory cost nothing.

## What each change gains

| Recording a cut, ms | The venue | That collateral ledger | Format |
| --- | --- | --- | --- |
| Before | 162 | 39 | |
| A position's bytes are copied into its record. Leaves are merged in runs, and changes sorted by a short key. Buckets are fetched ahead and not sorted | 142 | 33 | The same hashes |
| Rows and their trees use BLAKE3, sixteen at a time, and maps have 16,384 buckets | 125 | 25 | Version 7 |
| *The last with an early pass at 0.7 s* | *172* | *31* | |

| In two later runs, on a quieter machine | | |
| --- | --- | --- |
| Before | 138; 151 | 38; 34 |
| Both changes | 110; 114 | 22; 21 |
| Also, new records are fetched ahead and lists do not grow | 97; 107 | 21; 21 |

- **Copying positions** took drafting from 27 ms to 7, by the profiles. A short integer and a record's number happen to be the same bytes.
- **BLAKE3 is no faster for one short input.** It gains because its library hashes inputs of one length in the lanes of a vector, so inputs are padded to whole blocks and grouped. That function is outside the library's stable API.
  So the version is pinned, and a test compares it with `blake3::hash`. If it went away, the format would stand. Only AVX-512 was timed.
- **The venue no longer makes an [early pass](hashing-ahead.md).** It added 38% to recording and 20% to the executing thread's copying, which is 34 ms. A whole cut now takes about what the pass used to leave.
  The collateral ledgers keep theirs: it adds 23% to a small cost, and keeps fifteen threads from waking with a second's work at once.
- **A load** of the venue took 0.72 to 0.77 s on two cores, against 0.88 to over 1.

**The price:** the first cut of version 7 holds every row, so that all are hashed again. At full size that is 170 MB, 0.35 s of copying between blocks, and under 2 s without a new certified state. The buckets take 9 MB more.

| Cores of the recording threads in `cascade` | Before | After | After, with 9 cores of other work |
| --- | --- | --- | --- |
| The venue's replicas | 1.11 | 0.52 | 0.68 |
| The collateral ledgers' | 0.63 | 0.27 | 0.33 |
| Observers | 0.17 | 0.09 | 0.11 |

Each is one run. The first had 1.4 cores stolen and shed 15%, but a quiet run of the same program also had 1.9 cores. The second had a lock's p99 of 23 ms and an order's of 26, against 27.5 and 34 in that quiet run.
They were not alternated, so that is no proof. The third had the allocator's settings below.

## What lost

| Option | Why |
| --- | --- |
| A moment of its own for each ledger's cut | A statement needs a home's state from before the venue's and one from after. With any offset it waits for another cut and carries a second's messages: 470 KB against 30. Not built |
| Leaving `rest` out of cuts that are not saved | Replicas would compare their whole states less often. Not built |
| Not hashing rows that are saved only for their age | That hash is what finds a resting row that has gone wrong in memory. Not built |
| Leaving out of `rest` what the certified trees cover | A load would have to build those trees before it could check the state, which takes 0.5 s. Not built |
| A deeper tree over a map's hashes, with SHA-256 | By count it saves a quarter, for three times the memory. Not built |
| Writing a part over the file of an old one, in place of deleting that | Beside five writers of 12 MB a second, on a disk with `discard`, a sync's p99 fell from 7.1 and 5.9 ms to 5.1 and 4.8, and its p99.9 from 15 to 9. But a backup of a running standby counts on an open part staying as it is. Only probed |
| jemalloc with `lg_extent_max_active_fit:64,oversize_threshold:0`, and one, two or four arenas | The guess was that freed memory would be reused. Venue replicas grew to between 4.2 and 6.1 GB, beside 1.6 with the default |

## What binds

**Processor time.** The venue's remaining 105 ms are flat, and mostly wait for memory: the certified trees' SHA-256 is 25, their updates 15, differences 20, and rows' hashes with their trees 18.
The executing thread still copies for 25 to 35 ms a second, half of it positions and cache misses. Another thread could do that only with a lock on every write.

**Memory.** A sampled heap of the venue's leader, late in the crash, with 1,700 MB resident:

| MB | |
| --- | --- |
| 545 | Accounts, positions, claims, books and their indexes |
| 205 | Results for resends, with their index |
| 320 | The recorder: certified trees 74, which record each row gave 63, last copies 103, row hashes and buckets 79 |
| 220 | Feeds 75, lanes 52, the log 40, signatures 33, and the rest |
| 410 | Freed, or lost to rounding. About half of it held the feeds' events while traders were loaded, and nothing later reuses it |

So the state and its results alone are 750 MB, and 800 needs smaller accounts and results, not only smaller cuts.

**The disk.** The venue's parts are about 62 of 264 MB/s, so no change to them reaches 150. A part of 14 MB has 4.1 of new results, which are mostly hashes, 5.2 of whole accounts, 2.3 of differences, and 3 of all else.
Compressing the last would save about 6 MB/s in all (estimated), and was not built.
