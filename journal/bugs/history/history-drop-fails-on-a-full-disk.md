# `history drop` failed on a full disk if the gateway was stopped

**Found by** a lead from an independent test of the operator's tools.

**How it showed.** It gave SQLite's "disk I/O error", and freed nothing.

**Cause.** A reader must make the live file's `-shm` file if there is none.

**Fix.** If there is no room for it, the reader locks the live file and keeps that index in memory.

**Cost.** No gateway can start during that read. A disk with no free inode still refuses the drop, which would free none: each segment leaves a tombstone.

**Test.** `a_stopped_history_on_a_full_disk_can_drop_segments` in `crates/access/history/tests/history`.
