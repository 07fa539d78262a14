# The liquidation price held collateral in the traded coin still

**How it showed:** A trader who had locked 100 FERRO and bought 150 of its perpetual at 100 was shown 49.17, and breached at 67.

**Cause:** The figure moved the position and its margin with the mark, and not the credit.

**Fix:** An asset with the market's name gets the same reported price, so its credit moves in proportion to the mark. For a short that helps, and a
hedged one has no liquidation price. A ledger that still runs version 3 shows the old figure, since that venue is frozen.

**Test:** `the_liquidation_price_counts_collateral_that_moves_with_the_mark` in `venue`.
