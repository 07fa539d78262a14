# The page made a stop reduce-only again

**Found by:** an independent test of the trading page.

**How it showed:** Any click on a type undid the unticking of Reduce only, and dropped the bracket.

**Cause:** Each click restored the type's default.

**Fix:** Only a change from a plain order to a held one does.

**Cost:** None.

**Test:** "a stop that may open a position stays so as a take-profit" in `typescript/test/page.test.ts`.
