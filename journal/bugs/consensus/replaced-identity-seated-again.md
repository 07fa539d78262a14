# An identity that had been replaced could be seated again

**Found by** a lead of the independent check of guards.

**How it showed.** `replace-replica` with the card of a machine that had been replaced, as for a stolen key, gave it a seat again.

**Cause.** The ledger compared a newcomer only with the five present holders.

**Fix.** From version 3 it keeps the identities that it has replaced, and refuses them.

**Cost.** 32 bytes of state for each replacement. Those from before version 3 are not known.

**What failed on the way.** Nothing.

**Test.** `an_identity_that_was_replaced_is_not_seated_again` in the ledger crate.
