# A delisting liquidated healthy positions in other markets

**Found by.** The independent check of the money rules, script `money/delist-liquidates-other-markets`.

**How it showed.** A trader lost its BTC position and $747.50 for the margin of a position that closed in the next
trade.

**Cause.** Liquidation counted the delisted position's margin, and could close only the others.

**Fix.** An account in trouble has its delisted positions closed first, and is judged again.

**Cost.** The breach is still announced, and the margin counts against new orders until the position closes.

**What failed on the way.** Nothing.

**Test.** `a_delisting_closes_nothing_in_other_markets_for_margin_that_it_ends`.
