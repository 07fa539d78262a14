# A payment of a short asset held up every other

**Found by** the vault's own tests, and listed as a known issue.

**Cause.** Signers withheld their signatures from a slot that was issued just before the reserve fell short, and slots run in order.

**Fix.** They sign it as an empty call. The gate puts the redemption back in its queue, and issues it again once the reserve is covered.

**Test.** `a_vault_that_shrinks_or_is_frozen_pays_nothing` and `a_token_that_is_paused_or_short_stops_only_itself`.
