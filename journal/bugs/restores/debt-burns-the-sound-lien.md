# A debt was burned from the sound lien

**Found by:** an independent test of restores.

**How it showed:** A short lien lapsed, and its units were redeemed in blocks that a restore lost. The repair burned its owner's long lien, and the position on that was liquidated.

**Cause:** A debt took the oldest lien first.

**Fix:** From version 7 it takes those that expire soonest, which leaves its owner the longest-lived collateral. `restore` also refuses such a backup until the debt is accepted.

**What failed on the way:** Putting first only the liens that are too near their expiry to back new risk. A restored ledger's heights go on from the backup's, so a lien that had lapsed still looked sound.

**What remains:** A relative's lien that lost blocks released still looks sound to its ledger, so the owner's own pays first. Only the venue knows, so the repair would have to carry a list of what it claims. That needs a new operation, and was not built.

**Test:** `a_debt_takes_the_lien_that_expires_first`. Expected to fail: `a_debt_takes_the_lien_that_lost_blocks_released`.
