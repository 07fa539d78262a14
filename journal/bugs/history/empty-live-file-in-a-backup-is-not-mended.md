# A backup's empty live file was said to be of an earlier release

**Found by** an independent test of the operator's tools.

**How it showed.** Every backup failed, with advice to start a gateway on it.

**Cause.** An empty file has format 0.

**Fix.** It counts as damaged, so the history that made the backup mends it. Counting it as absent would have let any history overwrite that backup.

**Cost.** None.

**Test.** `a_backups_empty_live_file_is_damage_that_only_its_own_history_mends` in `crates/access/history/tests/history`.
