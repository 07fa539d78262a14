# `verify` fails on a backup from 0.3.0 that lacks a segment which was dropped on purpose

**Open, and no fix is possible.**

**Found by** the work on [a backup that lost its only copy](verify-passes-an-old-backup-that-lost-the-only-copy.md).

**How it shows.** The segment is `missing` until the operator gives it up in that backup too. Backups only warn, and retention goes on.

**Cause.** 0.3.0 left an empty tombstone and a row of the catalog, in the gateway's folder and in the backup, whether the segment was dropped with no backup or was dropped against this one and then lost.
The files are the same in both cases, so any rule that passes the first also passes the loss of an only copy. 0.3.0 had that rule.

**Test, expected to fail.** `an_old_backup_does_not_owe_a_segment_that_was_dropped_with_no_backup` in `crates/access/history/tests/history`.
