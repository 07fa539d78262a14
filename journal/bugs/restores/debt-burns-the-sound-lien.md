# A debt was burned from the sound lien

**Found by:** an independent test of restores.

**How it showed:** A short lien lapsed, and its units were redeemed in blocks that a restore lost. The repair burned its owner's long lien, and the position on that was liquidated.

**Cause:** A debt took the oldest lien first.

**Fix:** From version 7 it first takes those that are too near their expiry to back new risk. `restore` also refuses such a backup until the debt is accepted.

**What failed on the way:** Taking the soonest expiry first was worse than before for an owner who had released its oldest lien.

**What remains:** A lien that was released early, or a sub-account's, still looks sound to its ledger. Only the venue knows, so the repair would have to carry a list of what it claims. That needs a new operation, and was not built.

**Test:** `a_debt_first_takes_a_lien_that_is_about_to_expire`. Expected to fail: `a_debt_takes_the_lien_that_lost_blocks_released`.
