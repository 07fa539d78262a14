# An upgraded gateway dropped segments against a bare mount point

**Found by** an independent test of backups.

**How it showed.** The backup's disk was away at the first start after the upgrade. Three segments ended up only under the mount point, and the real backup was then refused.

**Cause.** A history with no note of its backup adopted the folder that it had just made.

**Fix.** `backups.noted` marks a history whose notes are complete. A backup that any other begins gets `backup.new`, which a gateway turns into `backup.unconfirmed`. Nothing then adopts it or drops against it.

**Cost.** A history from 0.3.0 whose gateway gets its first backup after the upgrade needs one `history backup --replace-lost`. A backup and a drop that are both made by hand, before a gateway has met the bare mount point, still succeeded, until [the next fix](restored-history-adopts-a-bare-mount-point.md).

**Test.** `an_upgraded_gateway_drops_nothing_against_a_new_backup_until_that_is_confirmed` in `crates/access/history/tests/history`.
