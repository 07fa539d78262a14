# A proposal that had run was called refused after two changes of operators

**Found by:** the independent check of guards, script `guards/small-guards`.

**How it showed:** Submitting a draw again gave `quorum_short`, which invites a second draw.

**Cause:** The leader let a resend through only if the present or the last operators had signed it.

**Fix:** It lets through any proposal with three signers, and the ledger looks for its receipt first.

**Cost:** Strangers' proposals reach the log, in the traders' queue, as their other commands do.

**What failed on the way:** Nothing.

**Test:** `a_proposal_may_have_run_under_any_earlier_operators` in crates/rules/ledger/tests/ledger/proposals.rs.
