# A backup did not mend its damaged live file

**Found by** an independent test of backups.

**How it showed.** With one byte of the header of its `history.sqlite` flipped, every backup failed.

**Cause.** That file had to be opened, to show that the backup was this history's.

**Fix.** A damaged one is replaced if the history has noted the backup's id, and knows every segment in it.

**Cost.** None. In any other backup the file must still be moved away, as the error says.

**Test.** `a_backups_damaged_live_file_is_replaced_only_by_the_history_that_made_it` in `crates/access/history/tests/history`.
