# Steady readers made the write-ahead log grow without bound

**Found by:** the independent check of the history, script `history/wal-grows-under-readers`.

**How it showed:** With twelve readers it passed 980 MiB, and rose by 10 MiB a second.

**Cause:** A checkpoint cannot pass a running read, and the reads always overlapped.

**Fix:** At 384 MiB the writer holds new reads back until the running ones end, and folds in the whole log.

**Cost:** Reads then wait for the slowest one and for a short checkpoint.

**What failed on the way:** Nothing.

**Test:** `reads_that_always_overlap_do_not_let_the_log_grow` in `history`.
