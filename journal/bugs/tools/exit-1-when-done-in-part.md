# A command that was done in part exited with 1

**Found by.** The independent check of clients, script `clients/exit-1-after-a-change`.

**How it showed.** `keeper approve` and `keeper revoke` changed one ledger, failed on another, and exited with the status for "nothing
changed". So did `extend --all` and `release --all`.

**Cause.** Each passed on its first error as it was.

**Fix.** They try every part, name each failure, and exit with 4 if anything ran or may have. `keeper run --once` puts an unknown outcome
first.

**Cost.** A script that took 1 for these now sees 4.

**What failed on the way.** It missed [four more commands](keeper-once-exits-1-after-acting.md).

**Test.** `a_command_that_was_done_in_part_does_not_say_that_nothing_changed`.
