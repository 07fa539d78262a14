# A stop waited beside the bids that its liquidation then took

**Found by:** trying situations from other projects' bug reports.

**How it showed:** The tutorial's stop fired with deep bids 1.5% under the mark, and filled nothing. Its owner was liquidated into those bids, and kept $758 of $4,500. With a bracket's stop it kept $3,077.

**Cause:** A stop had a market order's 1% of slippage, except in a bracket and on the trading page. Liquidation accepts the whole band.

**Fix:** Every client gives a stop [5% by default](../../stops-and-liquidation.md).

**Test:** `a_stop_may_slip_as_far_as_a_liquidation_by_default`.
