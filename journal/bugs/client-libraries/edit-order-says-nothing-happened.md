# `edit_order` said that nothing happened after an edit that filled

**Found by:** the independent check of the clients, script `clients/edit-order-says-nothing-happened`.

**How it showed:** It raised `ExchangeNotAvailable`, and the edit had bought 0.5 BTC.

**Cause:** It ended by fetching the order, and that read's error was passed on. An edit that cancelled the order fetched the id `None`.

**Fix:** If the read fails, the result is built from the venue's answer to the edit.

**Cost:** Such a result has no `filled`, and no `status` if nothing rests.

**What failed on the way:** Nothing.

**Test:** `test_an_edit_that_ran_returns_though_the_order_cannot_be_read_again`.
