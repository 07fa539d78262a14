# A small withheld lien was said to hold off liquidation

**Found by:** an independent test of the trading page.

**How it showed:** After a power cut, an account that was $150 short was told that a lien of $10 held off liquidation, and was then liquidated. It was also told to renew that lien, which had three days left. `tidewater account` had the first mistake too.

**Cause:** Any withheld claim counted, whatever it was worth.

**Fix:** Both say so only if the withheld credit covers the shortfall. A price in doubt counts for nothing.

**Cost:** None.

**Test:** `withheld_credit_that_is_too_little_is_not_said_to_hold_off_liquidation`, and "withheld credit is said to hold off liquidation only if it is enough" in `typescript/test/page.test.ts`.
