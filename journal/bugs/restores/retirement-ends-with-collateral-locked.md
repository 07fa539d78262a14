# A retirement over a suspended link seemed finished with collateral still locked

**Found by:** an independent test of retirements, script `changes/retirement-ends-with-collateral-still-locked`.

**How it showed:** After `suspend-link` and `retire-ledger`, 300 FERRO stayed locked, while `doctor` found nothing and `status` was healthy. The runbook then lets the ledger stop for good.

**Cause:** The venue discards a `Drop` on a frozen link, since a repair makes up for it. Both tools asked only the venue what was left.

**Fix:** If either end is frozen, they also ask the retired ledger what is locked or in its pools. They report the freeze until a repair returns those units.
Refusing the retirement was rejected, because operators must be able to retire a dead or hostile ledger.

**Cost:** `status` makes one more query of each retired ledger that answers.

**Since version 6,** the venue counts what it drops on a link that is not open, so its metrics and both tools see those units while the ledger is silent. The count ends with the repair,
or after the longest life and overtime of a lien, since a ledger that is off for good would otherwise raise an alert for ever. It starts from zero at the activation.

**Test:** `a_retirement_is_unfinished_while_a_frozen_link_keeps_units_from_their_owners` in crates/access/doctor/src/tests.rs.
`a_repair_returns_what_a_retirement_dropped_on_a_suspended_link`, in the audit's `membership.rs`, checks the remedy.
`units_that_a_frozen_link_keeps_on_a_silent_retired_ledger_are_reported` checks the count on real processes.
