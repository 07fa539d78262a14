# Python's stored lists of a market needed the venue

**Found by:** the independent check of the edges.

**How it showed:** With the venue down, a new client's `candles`, `funding` and `history(market=)` raised `Unreachable`.

**Cause:** The client looked the market up in the venue's listings first.

**Fix:** It gives the gateway the name, which the history can resolve.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `test_stored_lists_of_a_market_do_not_need_the_venue`.
