# `history restore` deleted the newest rows of the live file that was moved away

**Found by** an independent test of the history.

**How it showed.** After the runbook's steps, the moved file had none of its 48 entries.

**Cause.** They were in `history.sqlite-wal`, which the restore removed.

**Fix.** The restore renames that log to `replaced-N.sqlite-wal`.

**Cost.** It takes disk until the operator deletes it.

**Test.** `a_restore_keeps_the_log_of_the_live_file_that_was_moved_away` in `crates/access/history/tests/history/copies.rs`.
