# A backup excused the only copy of a segment that it had lost

**Found by** an independent test of the operator's tools.

**How it showed.** A gateway dropped a segment with no backup, and a backup by hand then lost its copy. After the next backup, `verify` passed.

**Cause.** A backup with no tombstone was taken never to have had the segment.

**Fix.** A segment is excused only if it is new to the backup, or marked `.uncopied` because its original was never sound.

**Cost.** One more kind of mark.

**Test.** `a_backup_owes_a_segment_that_it_had_though_it_lost_that_before_it_heard_of_the_drop` in `crates/access/history/tests/history`.
