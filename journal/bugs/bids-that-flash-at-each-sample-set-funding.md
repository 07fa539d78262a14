# Bids that rest only at each sample set the funding rate

**Found by:** an independent test of the core.

**How it showed:** A bid that rested for 2 s in 64 set a rate of 3.76%.

**Cause, by reading:** The times of samples can be predicted.

**Fix:** None yet, and it has no test.
