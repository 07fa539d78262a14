# The page cleared Reduce only

**Found by:** an independent test of the trading page.

**How it showed:** Reduce only was ticked under Market, and choosing Limit cleared it, so the order could open a position. Picking a price from the book kept a stop's tick on a limit order.

**Cause:** One field held both the trader's choice and the type's default.

**Fix:** The choice is kept, and the default applies only while there is none.

**Cost:** None.

**Test:** "a ticked Reduce only outlasts a change of type, and a stop's default does not" in `typescript/test/page.test.ts`.
