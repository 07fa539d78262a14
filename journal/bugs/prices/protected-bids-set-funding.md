# Bids behind a protection set the funding rate

**Found by:** an independent test of losses and funding.

**How it showed:** $10 of a group's bids could fill before it tripped, yet they set a rate of 4.45%.

**Cause:** A sample kept no tally for a group.

**Fix:** From version 5 it [fills each order on trial](../../funding-samples.md), which counts toward the protection.

**Cost:** A little more work for each order in a sample.

**Test:** `bids_behind_the_fill_that_would_trip_their_protection_set_no_premium`.
