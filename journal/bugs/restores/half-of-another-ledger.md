# A collateral ledger ran another's half of a repair

**Found by:** the independent check of leads, script `leads/half-of-another-ledger`.

**How it showed:** It took link keys that none of its replicas held, and its healthy link stopped.

**Cause:** A half named only its peer, which is the venue for every collateral ledger.

**Fix:** The file names its ledger, and `repair-link` checks that.

**Cost:** A released program cannot read the new file, so each party draws up the plan itself, as the runbook says.

**What failed on the way:** Nothing.

**Test:** `a_half_or_a_term_is_refused_by_a_ledger_that_it_is_not_for` in crates/tidewater/tests/tidewater/operating/restored.rs.
