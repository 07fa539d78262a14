# The audit keeps a closed account's fee tier

**Found by** an independent test of 0.5.0, script `money/audit-cries-overcharged-after-a-cash-transfer`.

**How it showed.** The audit reported an overcharged fee on an honest venue.

**Cause.** An account that a transfer opens again starts without its old tier. The audit reset the tier only when a lock opened it.

**Fix.** It resets the tier for a transfer too.

**Test.** `a_parent_that_a_transfer_opens_again_has_lost_its_fee_tier`.
