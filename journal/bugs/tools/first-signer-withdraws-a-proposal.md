# Its first signer alone could withdraw a proposal

**Found by:** the independent check of guards, script `guards/small-guards`.

**How it showed:** After another command with the same request id, the proposal got `request_reused` until its deadline.

**Cause:** A request was named by its first signer and its id.

**Fix:** From version 3 a proposal is named by its digest. One that ran before the upgrade is still found by its id.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `its_first_signer_cannot_withdraw_a_proposal` and `a_proposal_that_ran_before_the_upgrade_does_not_run_again` in
crates/rules/ledger/tests/ledger/proposals.rs.
