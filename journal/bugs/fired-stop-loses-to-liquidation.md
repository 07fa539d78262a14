# A fired stop behind a spared maker loses to liquidation

**Found by:** an independent test of the core. 0.3.0 has it too.

**How it showed:** The bidder's relay paused for 4 s while the mark passed a stop and reached a breach. The trader paid $939.90 in fees, and not $42.30.

**Cause:** Both the stop and the forced close wait for that maker. Liquidation runs before stops are tried again.

**Fix:** Trying fired orders before each turn at liquidation was built, and the trader was still liquidated. Probably the first turn cancels the stop while the maker is still spared.

**Test:** None.
