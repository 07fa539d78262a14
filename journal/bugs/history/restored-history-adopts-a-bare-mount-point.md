# A history restored from an old backup dropped segments against a bare mount point

**Found by** an independent test of upgrades.

**How it showed.** The disk was away at the first start after the restore. Three segments ended up only under the mount point. The reverse showed too: a gateway started on a new backup's folder failed every round.

**Cause.** Several paths guessed whether a history's notes of its backups were whole. A restore said yes, and a start on a backup said no.

**Fix.** Only a history's creation writes `backups.noted`. That file and the notes are copied with the live file, into each backup and back. Without it, a backup that begins in an empty folder, or is older than the history's drops, waits for an operator, whether a gateway or a command meets it.

**Cost.** A history from 0.3.0 needs one `--replace-lost` for each new backup, even by hand. So does a second gateway that is restored from the first's backup and uses the same path on its own machine. A path that the restored notes lack still counts as a first backup.

**Test.** `no_history_that_comes_from_a_backup_relies_on_its_bare_mount_point`, `an_old_history_drops_nothing_by_hand_against_a_new_backup_until_that_is_confirmed`, `a_gateway_that_is_started_on_a_backup_drops_against_a_new_one`, `an_old_leftover_under_the_mount_point_is_not_taken_for_the_backup` in `crates/access/history/tests/history`.
