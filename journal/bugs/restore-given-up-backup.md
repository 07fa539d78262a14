# A restore from a backup that had been given up never started

**Found by** the independent check of operators' procedures, script `operators/restore_given_up_backup`.

**How it showed.** The three restored replicas set their files aside, and the ledger had no leader.

**Cause.** They found out from the leader, after they had entered its term and so lost the mark of the restore. They then counted as three lost disks.

**Fix.** A restored replica compares its log with the best one before it enters a term. If a restore lies between them, it sets the backup aside while it
still has the mark. It does not count as a lost disk until it has caught up.

**Cost.** A backup from before an earlier restore is set aside even if it holds nothing that was given up, and the survivors' state is fetched.

**What failed on the way.** Nothing.

**Test.** `a_backup_of_a_history_that_was_given_up_yields_to_the_survivors`, in `crates/runtime/consensus/tests/consensus/restoring.rs`.
