# A backup from before the gate was reopened with no recovery

**Found by:** an independent test of restores.

**How it showed:** The operators followed `doctor`, reopened the ledger, and then set the gate again. Every deposit was credited again, and no payment was burned.

**Cause:** Nothing in such a backup says that there was a gate, and a new gate on an open ledger took every old payment for a theft.

**Fix:** `restore` hears of the gate from the observers, and refuses if it has paid anything. `doctor` names the step. From version 7, a new gate on a ledger that was ever restored begins with a [recovery on the open ledger](../../recovering-an-open-gate.md).

**Cost:** A gate that is really new spends one window of slots on such a ledger before its first redemption.

**Test:** `a_lost_gate_that_is_set_only_after_the_reopening_credits_nothing_that_was_paid` and `a_closed_ledger_is_named_with_the_steps_that_are_left`.
