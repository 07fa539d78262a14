# An audit that went on from a state of version 1 counted seizures from before the upgrade

**Found by** the independent check of the operators' procedures, script `operators/audit_old_state_then_repair`.

**How it showed.** At any later repair, `audit --state` exited with 3 for a statement that an audit from the founding accepted.

**Cause.** Reading a state of version 1 marked no link as uncounted, so seizures that neither ledger counts entered the totals of the model.

**Fix.** Every link of such a state is uncounted until its marker arrives. A state that release 708256d has already saved with wrong totals cannot be told from a true one, and is replaced with `--from-now`.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_state_of_version_1_does_not_count_a_seizure_from_before_the_upgrade` in `crates/checks/audit/tests/audit/saved.rs`.
