# A `limit` hid a fill from `watch_orders`

Found by an independent test of situations reported at other venues.

**How it showed.** With `newUpdates` off, the oldest of 13 orders filled, and a call for the last 10 never showed it.

**Cause.** A changed item kept its old place.

**Fix.** It moves to the end.

**Cost.** None.

**Test.** `test_a_limit_hides_no_change_to_an_old_order`.
