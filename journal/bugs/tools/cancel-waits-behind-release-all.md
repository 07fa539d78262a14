# A cancel waits behind `release_all`

**Found by:** an independent test of the clients.

**How it showed:** With a collateral ledger paused, a cancel in Python took 3.9 s.

**Cause:** `release_all` holds the venue's line while it reads every ledger.

**Fix:** Cancels and dead-man's switches pass it, since it touches no order.

**Cost:** A cancel still waits behind any other command that waits for `release_all`.

**Test:** `test_a_cancel_passes_release_all_but_not_an_order_behind_it`.
