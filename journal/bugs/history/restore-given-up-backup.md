# A restore from a backup that had been given up never started

**Found by** the independent check of operators' procedures, script `operators/restore_given_up_backup`.

**How it showed.** The three restored replicas set their files aside, and the ledger had no leader.

**Cause.** They found out from the leader, after they had entered its term and so lost the mark of the restore. They then counted as three lost disks.

**Fix.** A replica counts as restored, and not as a lost disk, until it has caught up. That holds after it has set the backup aside.

**Cost.** None.

**What failed on the way.** The first fix set a backup aside whenever the survivors had been through a later restore. That threw away sound backups too,
and showed their replicas as `diverged`. The simulator's seeds 157 and 266 found it.

**Test.** `a_backup_of_a_history_that_was_given_up_yields_to_the_survivors`, in `crates/runtime/consensus/tests/consensus/restoring.rs`.
