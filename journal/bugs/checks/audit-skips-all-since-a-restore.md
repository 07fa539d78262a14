# After a restore, a plain audit checked none of that ledger's blocks

**Found by** [first tasks from the docs](../../first-tasks-in-0.3.0.md).

**How it showed.** After a restore, a repair and a minute of trading, `tidewater audit` was clean with no fill checked.

**Cause.** A backup holds no records, so the restored ledger's records began at a state that nobody could give. The audit took the present state instead,
and said that the ledger "was checked from" it.

**Fix.** Each replica that executes the first block after a restore keeps an export of that state in `records/restored-state`. The audit starts from it,
so it checks the repair and all later blocks. It takes the present state only if three replicas cannot give that one, or if the records after it
have been pruned. The report now names the blocks that were not checked, just above its verdict.

**Cost.** One export on each replica after a restore, and its file until the next restore.

**What failed on the way.** Two designs were rejected on reading. Records with no state before them allow no check of money, so none of a fill.
Records in the backup would make it far larger, and would reach the founding only on a young ledger.

**Test.** `an_audit_checks_all_since_a_restore_and_names_what_it_could_not` in the binary's tests.
