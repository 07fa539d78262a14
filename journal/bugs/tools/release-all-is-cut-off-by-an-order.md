# `release_all` is cut off by an order

**Found by:** an independent test of the clients.

**How it showed:** With 25 liens, a 100 ms round trip and one order from another thread, 11 to 15 releases failed in Python.

**Cause:** It counted as a slow read throughout, so the order took its place after 1.5 s.

**Fix:** Once it is sending, an order that opens risk waits for it, and is refused unsent at its own deadline.

**Cost:** A cancel behind that order can wait 3 s, where it waited 1.5 s. Any other command, such as a close, still stops the releases after half of its own life.

**Test:** `test_an_order_does_not_cut_off_release_all`.
