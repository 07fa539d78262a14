# A CCXT order could run after it had timed out and was not found

**Found by:** the independent check of the clients, in its notes on `clients/ccxt-recipe-doubles-an-order`.

**How it showed:** By reading: with a `timeout` under 10 s, `fetch_order` could truly say that there was no order, and the order then ran.

**Cause:** The deadline was 10 s whatever the timeout.

**Fix:** A shorter timeout is also the deadline.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `test_an_order_cannot_run_after_its_call_has_timed_out`.
