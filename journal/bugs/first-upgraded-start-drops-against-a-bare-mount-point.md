# An upgraded gateway dropped segments against a bare mount point

**Found by** an independent test of backups.

**How it showed.** The backup's disk was away at the first start after the upgrade. Three segments ended up only under the mount point, and the real backup was then refused.

**Cause.** A history with no note of its backup adopted the folder that it had just made.

**Fix.** `backups.noted` marks a history whose notes are complete. If the gateway of any other has to begin a backup, it marks that `backup.unconfirmed`. Nothing adopts it or drops against it.

**Cost.** A history from 0.3.0 whose gateway gets its first backup after the upgrade needs one `history backup --replace-lost`. A backup by hand that reaches the bare mount point before the gateway does is still trusted.

**Test.** `an_old_history_drops_nothing_against_a_backup_that_its_gateway_began_until_that_is_confirmed` in `crates/access/history/tests/history`.
