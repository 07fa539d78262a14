# One cent without a price stopped every payout in a deficit

**Found by.** The independent check of special states that meet, script `money2/dust-in-doubt-stops-payouts`.

**How it showed.** Payouts that accepted a cut of half were refused as `price_in_doubt`.

**Cause.** Any doubt at all refused, once there was a deficit.

**Fix.** A payout is cut at the worst deficit while doubt adds at most 1% of the pools, and waits beyond that.

**Cost.** A payout that accepts it can be cut by up to about 1% for a price that then returns.

**What failed on the way.** The trial rules cut by any amount, which cost a winner 44% for a minute's silence.

**Test.** `dust_without_a_price_stops_no_payout_that_accepts_a_cut`.
