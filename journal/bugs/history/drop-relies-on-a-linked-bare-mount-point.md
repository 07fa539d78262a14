# Drops relied on a bare mount point that a backup's `segments` linked to

**Found by** a lead from an independent test of the operator's tools.

**How it showed.** With that disk away, segments were copied to the mount point and then dropped.

**Cause.** Only the backup's top folder had its id.

**Fix.** `segments/.backup.id` repeats it, and the two must agree.

**Cost.** A backup that loses its whole folder of segments needs `--replace-lost`.

**Test.** `nothing_is_dropped_while_the_disk_that_has_only_a_backups_segments_is_away` in `crates/access/history/tests/history`.
