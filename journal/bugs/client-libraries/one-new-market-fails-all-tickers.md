# CCXT's `fetch_tickers()` failed for all markets once one was listed that the file lacked

**Found by:** the independent check of clients and tools.

**How it showed:** It raised `BadSymbol`, though its caller had named no symbol.

**Cause:** It went through the gateway's markets, and the deployment file refused the new one.

**Fix:** With no symbols given, such a market is left out, with a warning that says how to add it.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `test_a_market_that_the_file_lacks_is_named_by_the_venue`.

**Since then:** the client [checks a replica's signature on every answer](../../signed-answers-in-the-clients.md), and learns later names and ledgers that way. `test_outcomes.py` and `test_signed_answers.py` have replaced the tests above.
