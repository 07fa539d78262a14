# A bid that no taker could meet set the funding rate

**Found by:** reading, and then a test.

**How it showed:** In each block, one command cancelled a bid of 104 in the first round and placed it again in a later one. Two hundred sells at 101 all found nothing, and the rate was 3.95%.

**Cause:** Samples are taken between blocks, but takers run in a block's first round, after its cancels.

**Fix:** From version 6, a sample skips the orders that came to rest after the last block's first round. Skipping is cheap, or 1,000 such orders would hide a real premium. Counting only orders that have rested through a whole block would leave out honest makers who move their quotes in every block.

**Still possible:** A bid that is cancelled and placed again in the first round counts, although only the takers after it in the block could meet it. Over 64,000 skipped orders hide a premium.

**Test:** `a_bid_that_is_away_whenever_takers_run_sets_no_premium`, `bids_that_are_away_whenever_takers_run_hide_no_premium`.
