# An interrupted `history drop --no-backup` lost its mark

**Found by** an independent test of the operator's tools.

**How it showed.** After a power cut and a repeat, a new backup listed the segment as `elsewhere`.

**Cause.** `.discarded` was written after the drop, and a repeat passed over the segment.

**Fix.** The mark is written and synced before the drop.

**Cost.** One more sync for each segment that is dropped with no backup.

**Test.** `a_drop_with_no_backup_that_was_interrupted_still_gives_its_segment_up` in `crates/access/history/tests/history`.
