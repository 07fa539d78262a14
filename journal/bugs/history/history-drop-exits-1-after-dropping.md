# `history drop` and `restore` exited with 1 after a change

**Found by** an independent test of failing disks.

**How it showed.** On a full disk, each did part of its work, and gave the status that means that nothing changed.

**Cause.** An error lost the record of what had been done.

**Fix.** `backup`, `restore` and `drop` say that they were done in part, and exit with 4.

**Cost.** None.

**Test.** `a_drop_or_a_restore_that_fails_after_a_change_says_so` in `crates/access/history/tests/history`.
