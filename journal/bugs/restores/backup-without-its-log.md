# A backup without its log was restored

**Found by** an independent check of the operators' tools, as `backup-without-its-log`.

**How it showed.** A backup that had lost all of its `log-*` files, or the newest ones, was restored with no error, to an earlier block
than `backup` had reported.

**Cause.** A snapshot with no log passed for a whole folder, and nothing recorded where a backup should end.

**Fix.** The store takes a snapshot with no log for damage, so a replica in that state also counts as having lost data. A backup names
its last block in `last-block.json`, and `restore` refuses one that does not reach it.

A backup of an earlier release names no block. But every release has proved a backup by opening it, which begins a new log file with one write and
no entries. `restore` refuses a backup that has neither that nor `last-block.json`.

A replica that starts and stops without writing leaves the same kind of file, so a backup that had lost everything after such a one still passed. With 708256d, one
of block 71 was restored to block 63. But that write names the snapshot that it found, so it now counts only if the backup's snapshot is that one.

**Cost.** A plain copy of a data folder must go through `operator backup` first.

**What failed on the way.** Asking the operator for the last block of every old backup would break the released runbook, and most would not know it.
Proving a backup usually leaves an empty spare log file too, which a cut one never ends in, so requiring that would catch every loss. But the spare is made in the background,
and 5 of 60 whole backups by 708256d lacked it on a busy machine, as did 1 of 60 by ebb9798. Those would be refused in a disaster, and they show that a whole backup and a cut one can have the same files.

**Test.** `only_a_sound_backup_of_a_stopped_ledger_is_restored_and_only_into_an_empty_folder` and
`a_backup_of_version_2_that_has_lost_its_newest_log_files_is_refused` in crates/tidewater, and `a_later_snapshot_shows_that_a_backup_has_lost_all_since_an_idle_start` in the store crate.

**A known limit.** An old backup can lose exactly the log files after an idle start, with no snapshot taken since. A busy ledger takes one every second, and an idle one every few minutes.
What is left is then what a whole backup from before that start would hold, since those releases wrote nothing else that follows the log. Any rule that refuses the one refuses the other. So `restore` warns of every backup
without `last-block.json`. `a_cut_backup_seems_whole_only_if_it_was_cut_right_after_an_idle_start` in the store crate tests the bound.
