# A kept lapsed claim had live collateral sold

**Found by.** An independent test of [the fix that keeps such claims](../restores/lapsed-claim-leaves-during-a-shortfall.md), which caused it.

**How it showed.** While withdrawals were held, a healthy trader's unused lien lapsed. A later dip of 3 s sold a fifth of her live collateral.

**Cause.** Any lapsed claim makes its owner's debt due. That used to end as the claim went home.

**Fix.** Sealed claims that the hold keeps make no debt due, from live claims or in a last seizure. They do again if the account is in breach without them, has no equity at the worse prices, or has provisional or doubtful cash. So a charge that other claims do not back is still seized at once.

**Cost.** When the hold ends, whatever the account then owes is seized once, before the claim goes home.
No event says that withdrawals are held. So from a restore or a repair until an acceptance, and when it starts from an export or a saved state, the audit demands a seizure before expiry only of accounts in breach.

**Test.** `a_claim_that_stays_calls_in_no_loss_that_live_claims_back`, and the audit's `a_claim_that_stays_during_a_shortfall_is_due_no_seizure_until_a_breach`.
