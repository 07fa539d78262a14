# A delisted market made settlement run without prices

**Found by.** The independent check of the money rules, script `money/delisting-spoils-settlement`.

**How it showed.** A settlement seized nothing, and was not due again for an interval.

**Cause.** Any price that was not in doubt made it due, and a final price never is.

**Fix.** It waits for a live market's price and an asset's.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `settlement_waits_for_live_prices_after_a_delisting`.
