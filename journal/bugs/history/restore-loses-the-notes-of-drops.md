# A restored history forgot which backup had its dropped segments

**Found by** an independent test of upgrades, by reading.

**How it showed.** After a restore, a backup that went back to an old disk listed lost segments as `elsewhere`, and passed.

**Cause.** The notes of drops were only in the gateway's folder.

**Fix.** They are copied with the live file.

**Cost.** An empty file in the backup for each dropped segment.

**Test.** `a_restored_history_knows_what_was_dropped_against_its_backup` in `crates/access/history/tests/history`.
