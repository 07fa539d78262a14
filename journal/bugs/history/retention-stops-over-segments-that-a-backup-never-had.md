# Retention stopped over segments that a backup never had

**Found by** an independent test of backups.

**How it showed.** Every round of upkeep failed, and nothing was dropped: after an upgrade, if 0.3.0 had once dropped with no backup; after a restore from another gateway's backup; and after `--replace-lost`.

**Cause.** A round required the backup to have every dropped segment.

**Fix.** Only a segment that the backup is known to have had fails a round. One that it never had is `elsewhere`, with a warning. A history notes which backup each segment was dropped against, so one that goes back to an old disk is not excused.

**Cost.** A new state in `history list`, and an empty file for each dropped segment. `verify` still fails on a backup from 0.3.0 that lacks a dropped segment, until that is given up there: 0.3.0 left the same files whether it was lost or never copied.

**Test.** `retention_goes_on_with_a_new_backup_that_never_had_the_dropped_segments`, `retention_goes_on_with_an_old_backup_until_it_loses_a_segment_that_it_had_at_the_upgrade` and `a_backup_that_goes_back_to_an_old_disk_still_owes_what_was_dropped_against_it` in `crates/access/history/tests/history`.
