# After a restore of the live file, `segments/` had entries twice

**Found by** an independent test of the history.

**How it showed.** The documented query gave a volume of 6,000 for 4,000.

**Cause.** Segments that were sealed after the backup stayed, and their blocks were sealed again.

**Fix.** A restore, a backup and a start move files that the catalog lacks to `segments/unlisted/`, and bring back any that it has.

**Cost.** They take space until an operator deletes them.

**Test.** `segments_that_a_restored_live_file_lacks_are_set_aside_until_one_has_them` in `crates/access/history/tests/history`.
