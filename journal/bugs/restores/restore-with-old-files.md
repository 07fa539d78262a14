# `doctor` advised an override when old deployment files kept a restored ledger from starting

**Found by:** the independent check of the operators' tools, script `operators/restore_with_old_files`.

**How it showed:** Four replicas turned away a replacement that neither their files nor the backup knew. `doctor` said to start
it, though it ran, or else to override.

**Cause:** The advice did not ask whether the awaited replica answered, and the runbook did not ask for the newest file.

**Fix:** `doctor` names the files as the cause, and advises against an override while the awaited replicas run. The runbook starts
with the files. The four still turn the newcomer away, since nothing that they hold shows that operators seated it.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `the_override_is_not_suggested_against_a_replica_that_runs` in crates/access/doctor/src/tests.rs.
