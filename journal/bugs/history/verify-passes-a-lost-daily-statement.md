# `verify` and `restore` passed a backup that had lost a daily statement

**Found by** an independent test of the operator's tools.

**How it showed.** Both exited with 0, though `DAY.sha256` was still there.

**Cause.** Only statements were listed.

**Fix.** A checksum with no statement counts as a missing statement.

**Cost.** To delete a statement on purpose, delete its checksum too. A folder that loses both shows nothing, since no catalog lists the days.

**Test.** `a_daily_statement_that_is_lost_fails_verify_and_restore_until_it_is_copied_again` in `crates/access/history/tests/history`.
