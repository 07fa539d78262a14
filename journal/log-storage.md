# The log, and telling a tear from damage

**Problem.** A replica must repair a torn last write by itself, yet never take a flipped bit for the end of its log:
that silently drops acknowledged entries. It must also notice a disk that is merely old.

**Choice.** A segment log of our own, behind the host's disk trait, so that the simulator runs the real recovery code.

- One write is in flight at a time, and everything waiting joins the next. That makes "only the last write can be
  torn" exactly true, so any later header found by a search proves damage. Pipelining writes would lose that.
- The search needs a marker that a trader cannot put in a payload and that a recycled file cannot still hold. Each
  segment has a random salt for this. It also makes the witness's hash differ between two histories with the same
  contents, which a count or a hash of contents would not.
- Every start begins a new segment, and nothing is cut or rewritten. A crash during a repair therefore needs no code
  of its own. The price is a small file for each start, until the next snapshot.
- A snapshot is named in the log. Otherwise a copy of the disk taken just before a snapshot was installed would pass
  the witness, though the replica had acknowledged that snapshot.
- On damage the store keeps the part before it and calls that an old disk, so healing is the rejoin rule and nothing
  more. Fetching only the damaged entries would keep more, and matter only with three damaged disks at once. It was not
  built; the unusable files are set aside instead of deleted.

**Measured**, with `cargo bench -p tidewater-store`, one run on a shared 32-core virtual machine, ext4, load average
about 4. The time is from `append` to synced and witnessed.

| Append | p50 | p99 | Worst |
| --- | --- | --- | --- |
| 1 KiB | 0.23 ms | 0.53 ms | 3.7 ms |
| 16 KiB | 0.32 ms | 1.3 ms | 5.4 ms |
| 1 MiB | 1.8 ms | 5.0 ms | 16 ms |
| 16 KiB, while a 1 GiB snapshot is written | 0.40 ms | 2.9 ms | 10 ms |

Reopening that snapshot and 664 MiB of log, with every checksum checked, took 1 s from the page cache.

**Sharing the disk with records and snapshots.** In `cascade`, 20 replicas wrote nearly 500 MB/s to one disk, and each
venue replica about 60 MB/s of records and a 370 MB snapshot every 20 s. To see what that costs the log, 20 processes
synced small overwrites as replicas do, for 3.5 s beside each pattern of other writes (ext4 with `discard`, one run).

| Beside the log | A sync's p99 | Worst |
| --- | --- | --- |
| Nothing | 0.4 ms | 4 ms |
| Five times 60 MB/s, synced every 2 MiB, old files deleted: as it was | 3.5 ms | 9 ms |
| The same, with old files kept | 1.3 ms | 2 ms |
| The same, with old files overwritten | 2.0 ms | 5 ms |
| Five times 28 MB/s, synced every 2 MiB, old files deleted | 1.9 ms | 5 ms |
| The same, synced every 512 KiB: chosen | 1.3 ms | 13 ms |
| A 370 MB snapshot, synced every 4 MiB and deleted: as it was | 1.0 ms | 20 ms |
| A 140 MB snapshot, paced and synced every 1 MiB, and deleted | 0.5 ms | 8 ms |

So both are compressed (`5c44362`). On a run's real files, with the command-line tools on a busy machine:

| | Records | Snapshot | Log |
| --- | --- | --- | --- |
| LZ4 | 2.1 times smaller, at 460 MB/s | 2.7, at 370 MB/s | 1.5 |
| zstd, level 1 | 2.5, at 200 MB/s | 3.0, at 270 MB/s | 1.5 |

LZ4 costs a venue replica about 0.02 cores at full size. The log stays plain: it is mostly signatures and keys, and
it is on the path of every answer. The whole machine's writes in `cascade` fell from 493 to 343 MB/s.

We had blamed the disk for tens of milliseconds, and it explains about three. Deleting mattered as much as writing, but
neither cure was built. Overwriting old files would change them under readers. Shrinking a replaced snapshot bit by bit
would damage a copy that another process was making.

**What went wrong.**

- Syncing the last segment at start-up is not enough. After a failed sync Linux marks the pages clean, so a restarted
  process reads a write that no later sync will store. The last write is now written again before it is synced.
- Fuzzing found that an intact write in the wrong place was reported as damage at every start, even after the repair,
  so that replica could never be sound again. Flipping a bit in every byte had missed it, because a flip always breaks
  a checksum.

## The details that follow from it

- Segments are zero-filled or recycled beforehand on another thread, so a sync changes no file metadata. The zeros are written 256 KiB at a time, in step with the log, so that no sync waits behind a burst.
- Recovery stops at the first write that fails a checksum, and searches the rest of the log for a later header. A flipped bit in the very last write looks like a tear.
  The witness catches that case, and with no witness the replica rejoins anyway.
- A segment is freed once all its entries are purged. A snapshot's part is removed once no snapshot or transfer holds it, and start-up removes those that the list does not name.
- Records and parts are synced every 512 KiB, so that a sync of the log never waits behind much. A copy from a peer is synced every 4 MiB.
- Nothing is sent to a follower again on a timer, which bounds what a hung one costs.
