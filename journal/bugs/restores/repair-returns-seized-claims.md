# A repair reversed a seizure and then returned its units

**Found by:** the independent check of the operators' tools, script `operators/repair_returns_seized_claims`.

**How it showed:** With a cap of 0, all of a seizure that was in flight at a restore went back to the debtor.

**Cause:** The reversal counted the units as lost, which took room under the cap, and claiming them again needed room of its own.

**Fix:** From version 3 the units of a reversed seizure, and of one that the restored ledger forgot, return to the claim whatever
the cap. They count as lost only if no lien or pool has them.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `a_seizure_that_is_reversed_or_forgotten_is_claimed_again_under_any_cap` in crates/rules/venues/tests/repair.
