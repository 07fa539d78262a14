# A replica that had set a damaged log aside gave a cut backup

**Found by** an independent test of the runbook.

**How it showed.** After a flipped bit and a restart with no peers, `operator backup` exited with 0 at block 7 of 34.

**Cause.** `read_folder` reported only the damage that it found itself, and not the note `lost-data`.

**Fix.** It reports both, so the folder is refused. With `--as-is` the backup records the loss, and `restore` warns of it.

**Cost.** A replica that has lost writes gives no backup until it has caught up.

**Test.** `a_folder_that_has_lost_blocks_is_backed_up_only_as_it_is_and_its_restore_warns` in `crates/tidewater/tests/tidewater/operating/backups.rs`.
