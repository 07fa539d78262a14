# The audit reported a false statement after a restore from a backup of version 1

**Found by** the independent check of the operators' procedures, script `operators/audit_after_old_backup`.

**How it showed.** Every audit that read the repair exited with 3, for `wrong_repair` and `wrong_messages`.

**Cause.** A repair carries the unacknowledged `CountSeizures` marker to its new lane. The audit allowed only seizure results there, and left markers out of the messages that were sent but not out of those that were due.

**Fix.** The marker may be in a statement, and one filter serves both lists of messages.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_ledger_is_restored_from_a_backup_of_version_1` in `crates/checks/audit/tests/audit/false_alarms.rs`.
