# `AsyncTidewater` traded by old markets

**Found by:** the independent check of the clients, script `clients/async-ccxt-ignores-reload`.

**How it showed:** After `load_markets(True)`, a new market was `BadSymbol`, and a bid was rounded to the old tick.

**Cause:** Calls went to an inner exchange with its own markets and a copy of the first configuration.

**Fix:** Each call runs on a snapshot of the outer exchange's attributes, and hands back any markets that it loaded.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `test_orders_follow_markets_that_were_loaded_again`.
