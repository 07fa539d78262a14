# CCXT's lists of orders could not be paged

**Found by:** the independent check of the clients, script `clients/ccxt-order-lists-do-not-page`.

**How it showed:** Paging by `timestamp` gave the same orders without end, `limit` left out the newest, and open orders ignored `until`.

**Cause:** Finished orders were filtered and cut by when they ended, while `timestamp` is when they were placed.

**Fix:** All lists of orders filter, sort and cut by the placing.

**Cost:** A program that polled for ends with `since` must use `finished_orders`. With `until`, every order that ended later is read too.

**What failed on the way:** Nothing.

**Test:** `test_lists_of_orders_are_paged_and_cut_by_their_timestamps`.
