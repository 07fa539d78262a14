# Where a venue replica's memory goes

[allocator.md](allocator.md) has later measurements, which reversed the choices of allocator and of huge pages.

**Problem.** A replica at full size should stay under 1.5 GB, and level off. In an hour's soak it rose from 1.3 to
1.5 GiB, with peaks of 1.7, and nobody knew why.

Five replicas execute the same blocks, so each experiment gave each of them another build or setting, on virtual
machines of their own, and read their resident memory every 5 s.

## What grew

- **The load's population.** Traders chose each order's market at random, which often opens a position and seldom closes
  one exactly. Positions went from 2.4 to 3.0 million in seven minutes. No leak was found. From its fifth minute a
  drill now holds their number level (`1c3a877`), at about 2.9 million, so the soak runs a fifth above full size.
- **The index of results for resends**, in one step of 130 MiB after five minutes, with no more entries than before. A
  hash table under churn fills with tombstones, and doubles if it is over half full by then. A slot held the request
  and its page in 33 bytes. It now holds 32 bits of a keyed hash and a page number, and the page decides (`4b3cdf6`).

## A staircase

A second hour (`cb0df5b`) read each venue replica's resident memory every 2 s. The snapshot grew by 5% from the fifth minute on, and the replica
that ran for 54 minutes by 23%, from 1,305 to 1,610 MB. It was flat for up to 13 minutes at a time, and took three steps of about 80 MB, each at a
kill, a partition or a pause on the venue. A restarted replica climbed the same way.

The guess is that catching up beside a frozen copy sets a new high-water mark, and that the allocator cannot give back pages in which a few accounts remain.
If so, the steps must end. To see, a quarter of full size ran with replicas paused or cut off for 8 s in every 20, and none restarted (`0bf6d47`):

| Minute | 0 | 2 | 4 | 8 | 12 | 16 |
| --- | --- | --- | --- | --- | --- | --- |
| Faults so far | 2 | 8 | 14 | 26 | 38 | 50 |
| Peak of the five, MB | 517 | 536 | 623 | 609 | 603 | 598 |

They end after about a dozen, and the hour had seven such faults. That run was stopped there, before its audit ended. Which allocations hold the pages was not traced.

## What it holds

From jemalloc's sampling profiler in a follower during `cascade`, and `heaptrack` on a loaded snapshot.

| MB | |
| --- | --- |
| 320 | Accounts, with their positions, quotes and holdings, and the index of keys |
| 200 | Results for resends: 25 s of commands. Half of that at the steady rate |
| 40 | Their index |
| 120 | Claims, and each market's holders in order |
| 40 | The newest of the log |
| 120 | Events kept for feeds, subscriptions, open orders and the rest |
| **840** | **In use** |
| up to 280 | Pages copied while a snapshot or the state's hash holds a frozen copy |
| 200 to 400 | Held by the allocator beyond that, at the peak |

The copies were that large because a write to one account copied four, with their lists. Since `e3928ad` it copies one.

## The allocator

`cascade` three times at `6c54047`, with each of 20 replicas taking each allocator once.

| | Venue's peak, MiB | Venue's processor time | Collateral ledgers' |
| --- | --- | --- | --- |
| **mimalloc 3** | 1,361 to 1,461 | 613 s | 255 s |
| mimalloc 2 | 1,208 to 1,344 | 622 s | 251 s |
| jemalloc 5.3 | 1,179 to 1,307 | 632 s | 249 s |

The times were within the machines' noise, so version 2 was chosen for its memory. That was wrong: processor time over a
whole run hid what it did to the one thread that matters. On a quiet Zen 5 it tripled the page faults, and execution was
79% busy late in the slide, against 73%.

| Lock to credit p99, ms | A 24 s cut of `cascade` | The whole of it |
| --- | --- | --- |
| mimalloc 2 (`fafd886`) | 43.5 | 69.6 and 169 |
| The same, never giving memory back | 81.4 | |
| mimalloc 3 (`7c82efb`) | 37.4 | 38.9, 126 and 58.9 |

The runs are few and overlap, so the choice of version 3 rests on the faults and the thread's load. It costs about 150 MiB.
jemalloc differs by one line, and has no commit.

Having mimalloc 3 keep freed memory for a minute, or for good, spared the execution thread about 500 page faults a
second, and held 50 or 320 MiB more. The default of one second stays.

With all 20 replicas on one busy machine, a venue replica's peak in `cascade` went from 1,736 to 1,859 MB at `89f50fa`
to 1,399 to 1,435 MB at `ae93ffb`, with version 2, in one run each.

## Huge pages: a wrong guess

Execution mostly waits for memory, and only 45% of the heap was in huge pages, because giving memory back splits them.
So we expected a gain from keeping them whole. There was none to have:

| | With huge pages | Without |
| --- | --- | --- |
| The venue's benchmark, steady, on three machines | 1.7 to 1.9 µs an order | 1.7 to 2.1 µs |
| Its slowest block at five times the rate | 5 to 15 ms | 0.8 to 0.9 ms |
| Replaying `tenfold`'s log, on three machines | 70, 111 and 102 s | 69, 121 and 100 s |
| Resident after seven minutes | 1,225 MiB, or 1,365 if kept whole | 1,197 MiB |

The likely reason is that these machines' own memory is in small pages on their hosts, so a huge page saves no
translation and its first touch costs 512 faults there. Bare metal may differ, and was not tried. Tidewater no longer
asks for huge pages. A kernel that is set to give them always still does.

## Two small soaks

`scripts/soak` ran twice at a scale of 0.02 on a busy machine, with each replica's resident memory read every 30 s. Both audits were clean.

| Commit | Minutes | Orders/s | Lien operations/s | Largest venue replica, MB | Largest collateral replica, MB |
| --- | --- | --- | --- | --- | --- |
| `5de0a1f3` | 60 | 800 | 60 | 208, then flat near 260 | 82 to 202 |
| `8b418146` | 55 | 40 | 300 | 174, then flat near 245 | 90 to 211 |

Five times the lien operations took hardly more memory, so the collateral replicas' growth does not follow their traffic. In the second run it had slowed to about
0.5 MB a minute or less after 40 minutes. The log that is kept in memory is the likely cause. That was not traced, and neither run was long enough to show that it ends.

## The log's cache

The log was the cause. In `scripts/soak --seed 46` at that scale, a collateral ledger logs 3,100 blocks and about 1.1 MB a minute. The cache of payloads was bounded only at 32 MiB, which took half an hour to fill,
and each entry took 104 bytes of index until it was purged. An idle ledger's blocks are smaller, so it would have grown for far longer.

The cache now also stops at 4,000 entries, and an older entry takes 16 bytes. Purging the log by its count of entries was not built, since a replica that had been away for minutes would then need a snapshot.

The same soak ran again for an hour with only that change, on a busy machine. Its audit was clean.

| Largest collateral replica, MiB, at minute | 4 | 12 | 20 | 32 | 40 | 48 | 56 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| [Before](checks-of-0.3.0.md#the-soak) | 91 | 122 | 135 | 146 | 152 | 162 | 180 |
| After | 88 | 102 | 128 | 131 | 131 | 131 | 133 |

From minute 28 to 60, the fourteen that were not restarted grew by 2 MiB at the median, and 15 at most. What remains comes in steps. The largest were at restarts, after which a replica held up to 41 MiB more than before.
Those were not traced. The one venue replica that ran through those minutes went from 180 to 201 MiB, in two steps. No soak of an hour has run at full size since.

## A sampled heap, at a quarter of full size

These are MB in one venue follower, in a 26 s cut of `cascade`. It had 603 MB resident.

| | While traders are loaded | In the crash |
| --- | --- | --- |
| Events kept for feeds | 201 | 36 |
| Accounts and positions | 62 | 76 |
| Certified trees and rows' hashes | 29 | 42 |
| The log's cache | 31 | 36 |
| Results for resends, with their index | 10 | 33 |
| **All in use** | **404** | **336** |

So loading sets this peak: its batches fill the limit of a million events. Keeping the older ones encoded would be the next step. **The goal of 800 MB at full size is still missed.**
