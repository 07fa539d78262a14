# A whole restore skipped segments that a backup had given up and got again

**Found by** an independent test of upgrades, by reading.

**How it showed.** After `history drop` in a backup, the gateway copied the segments again, and a restore left them out.

**Cause.** The backup kept its tombstones, which a restore reads as the gateway's.

**Fix.** A backup removes the tombstone of a segment that the gateway has not dropped.

**Cost.** None.

**Test.** `a_segment_that_a_backup_gave_up_and_got_again_is_part_of_a_whole_restore` in `crates/access/history/tests/history`.
