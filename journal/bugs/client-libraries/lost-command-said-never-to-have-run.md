# After a restore, a delivered payout was said never to have run

**Found by:** a lead of the independent check of guards, reproduced in a test.

**How it showed:** In the first seconds after a restore, a resend of a payout from the lost blocks got `deadline_passed`, though
its units had arrived.

**Cause:** The restored ledger had no receipt, and took that for proof.

**Fix:** From version 3 it answers `outcome_forgotten` if the deadline passed before the restore.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `a_payout_that_was_delivered_from_lost_blocks_is_not_said_never_to_have_run` in crates/rules/venues/tests/repair.
