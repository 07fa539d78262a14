# Bids that share one margin set the funding rate

**Found by:** an independent test of the core.

**How it showed:** Only $104.50 of an account's bids could have filled, yet they set a rate of 4.45% in a market with a margin of 2%.

**Cause, by reading:** `impact_price` checks each order alone, and keeps no tally of the margin that earlier ones would use.

**Fix:** From version 5 a sample [fills each order on trial](../../funding-samples.md), so the next is judged by what is left.

**Cost:** A little more work for each order in a sample.

**Test:** `bids_that_share_one_margin_set_no_premium`.
