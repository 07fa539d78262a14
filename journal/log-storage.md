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

**What went wrong.**

- Syncing the last segment at start-up is not enough. After a failed sync Linux marks the pages clean, so a restarted
  process reads a write that no later sync will store. The last write is now written again before it is synced.
- Fuzzing found that an intact write in the wrong place was reported as damage at every start, even after the repair,
  so that replica could never be sound again. Flipping a bit in every byte had missed it, because a flip always breaks
  a checksum.
