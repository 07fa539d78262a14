# A repair gave debtors their collateral back when the supply cap was tight

**Found by:** the independent check of the operators' tools, script `operators/repair_returns_capped_claims`.

**How it showed:** After a collateral ledger's restore, claims whose renewal was lost went back to their owners, debtors too, and
the winners' gains were written down. Nothing was listed.

**Cause:** A claim whose lien now expired earlier was cut whole and admitted as a new lock, which had to fit under the cap and
pass the test for dust.

**Fix:** From version 3 such a claim moves to its earlier expiry. More widely, `plan_moves` follows each owner's units from where
the venue counted them to where the statement has them, and those need no room. That also covers a lien that was replaced by
another in the lost blocks, whichever ledger was restored.

**Cost:** For the moment between a statement and the write-off of an expired claim, the same units can be counted twice under the
cap.

**What failed on the way:** Moving only a claim on the same lien, as first suggested, would have left the loss for any trader who
rolls liens over.

**Test:** `moves.rs` in crates/rules/venues/tests/repair.
