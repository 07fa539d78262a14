# Dust hid a real premium

**Found by:** an independent test of losses and funding.

**How it showed:** 1,000 reduce-only bids for one lot cut a rate of 1.95% to 0.01%.

**Cause:** They used up a sample's steps, which was taken for no premium.

**Fix:** From version 5 such a sample [cancels half of the dust and is taken again](../../funding-samples.md).

**Cost:** Orders that would fill for under $10 can be cancelled, if at least 400 are among the best 1,000.

**Test:** `dust_hides_no_premium_and_costs_a_bystander_no_order`, `dust_sets_no_premium_and_gives_no_warning_of_a_sample`.
