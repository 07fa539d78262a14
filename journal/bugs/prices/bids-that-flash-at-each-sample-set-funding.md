# Bids that rest only at each sample set the funding rate

**Found by:** an independent test of the core.

**How it showed:** A bid that rested for 2 s in 64 set a rate of 3.76%.

**Cause, by reading:** The times of samples can be predicted.

**Fix:** From version 5 samples come [at random times](../../funding-samples.md).

**Cost:** Six times as many rounds of samples.

**Test:** `a_bid_counts_for_as_long_as_it_rests`.
