# `verify` passed a backup that had lost the only copy of a segment

**Found by** an independent test of the history.

**How it showed.** Segments that the gateway had dropped vanished from the backup. `verify` called them `dropped` and exited with 0, and upkeep counted no failure.

**Cause.** A backup gets the gateway's tombstones, and read them as its own. Also, a copy of the right length was never read again.

**Fix.** In a backup, an absent segment is `missing` unless it has a `.discarded` mark. It gets one if it is dropped there, or was dropped with no backup before this one had it. Each backup reports what is missing, reads older copies back, and mends them while the originals last.

**Cost.** A backup by hand reads the whole backup, and each round of upkeep reads 1 GiB of it. What had been dropped from a backup of 0.3.0 must be dropped again.

**Test.** `a_backup_that_loses_the_only_copy_of_a_segment_fails_until_that_is_given_up`, `a_new_backup_tells_the_segments_that_are_in_another_from_those_that_were_given_up` and `a_copy_that_rots_is_mended_while_its_original_lasts_and_reported_after_that` in `crates/access/history/tests/history/copies.rs`.
