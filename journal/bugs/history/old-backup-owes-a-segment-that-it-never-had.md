# A backup from 0.3.0 owed a segment that it never had

**Found by** an independent test of the history.

**How it showed.** A segment was lost before 0.3.0's backup, and given up after the upgrade. Every later backup failed.

**Cause.** Only a segment that was new to a backup was marked `.uncopied`.

**Fix.** The first backup after the upgrade gives that mark to each segment that the backup lacks and the history has not dropped.

**Cost.** None. The mark excuses only a drop with `--no-backup`, and a sound copy removes it.

**Test.** `an_old_backup_does_not_owe_a_segment_that_it_never_had_once_that_is_given_up` in `crates/access/history/tests/history`.
