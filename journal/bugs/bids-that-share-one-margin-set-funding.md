# Bids that share one margin set the funding rate

**Found by:** an independent test of the core.

**How it showed:** Only $104.50 of an account's bids could have filled, yet they set a rate of 4.45% in a market with a margin of 2%.

**Cause, by reading:** `impact_price` checks each order alone, and keeps no tally of the margin that earlier ones would use.

**Fix:** None yet, and it has no test.
