# A backup without its log was restored

**Found by** an independent check of the operators' tools, as `backup-without-its-log`.

**How it showed.** A backup that had lost all of its `log-*` files, or the newest ones, was restored with no error, to an earlier block
than `backup` had reported.

**Cause.** A snapshot with no log passed for a whole folder, and nothing recorded where a backup should end.

**Fix.** The store takes a snapshot with no log for damage, so a replica in that state also counts as having lost data. A backup names
its last block in `last-block.json`, and `restore` refuses one that does not reach it.

**Cost.** None. A backup of an earlier release names no block, so there only the loss of its whole log, or of files in the middle, is found.

**What failed on the way.** Nothing.

**Test.** `only_a_sound_backup_of_a_stopped_ledger_is_restored_and_only_into_an_empty_folder` in crates/tidewater.
