# The audit did not notice a restore from a backup with no block

**Found by** the independent run of 4,000 simulator seeds, seeds 20377, 20459, 20591, 21626 and 22142.

**How it showed.** Checkpoints that had truly been committed before the restore were reported as false.

**Cause.** A restore was recorded only between two blocks, and here no block came before it.

**Fix.** The founding stands in for the last block that was kept.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_ledger_is_restored_from_a_backup_that_has_no_block` in `crates/checks/audit/tests/audit/false_alarms.rs`.
