# A repair's row for a pool did not add up

**Found by:** the simulator's seed 21020, and the independent check of known faults, script
`known/seed21020-pool-row-does-not-add-up`.

**How it showed:** The cash was not the stated figure less the booked one, and the audit reported a broken promise.

**Cause:** A restored venue that had forgotten a deposit and a payout had a negative booked pool, which was shown as 0.

**Fix:** From version 3 both figures are raised by the shortfall. A lost renewal, which was on no list, is now a difference too.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `a_statement_that_the_venue_cannot_value_is_refused` and
`the_claims_on_a_restored_ledger_lose_its_lost_locks_and_extensions` in crates/rules/venues/tests/repair.
