# Retention dropped segments while the backup's disk was not mounted

**Found by** an independent test of the history.

**How it showed.** The gateway made a new backup under the bare mount point, and dropped segments against it. Once the disk was back, half of the fills could not be restored, and no failure had been counted.

**Cause.** A backup was known only by its path. Dropping also went on after a failed backup, and took a segment's age from the machine's clock alone.

**Fix.** A backup has an id, which the history notes for that path. Upkeep and `drop` refuse a folder without it, until `history backup --replace-lost`. Upkeep drops only after a whole backup, and only what is old by the venue's clock too. `TidewaterHistoryUpkeepOverdue` fires 15 minutes after a round was due, however it failed or hung.

**Cost.** Replacing a backup's disk takes one command. While the backup fails, the gateway's disk is not freed.

**Test.** `nothing_is_dropped_against_a_folder_that_stands_in_for_the_backup` in `crates/access/history/tests/history/copies.rs`, the tests in `crates/access/gateway/src/archive/upkeep.rs`, and `deploy/alerts.test.yml`.
