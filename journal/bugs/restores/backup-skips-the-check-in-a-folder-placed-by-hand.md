# A replica was taken for the backup that it had started from

**Found by** an independent test of backups.

**How it showed.** Replicas started from a backup that was put in place by hand. A later backup of a deposed leader gave no warning, and its restore ran a refused transfer.

**Cause.** `last-block.json` stays in such a folder, and any folder with it counted as checked.

**Fix.** The backup's notes count only while the folder has a backup's vote, or ends at the very block that they name.

**Cost.** None. A backup taken by 0.3.0 was never checked, and still restores with no warning.

**Test.** `a_replica_is_not_taken_for_the_backup_that_it_once_started_from` in `crates/tidewater/tests/tidewater/operating/backups.rs`.
