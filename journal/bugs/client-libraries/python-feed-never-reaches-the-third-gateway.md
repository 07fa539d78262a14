# A Python feed never reached its third gateway

Found by an independent test of failovers.

**How it showed.** With a short patience and two gateways paused, `watch_order_book` only raised errors.

**Cause.** The feed gave up with gateways untried, and the next began at the first again.

**Fix.** It gives up only once it has tried each.

**Cost.** An error can come later than the patience.

**Test.** `test_a_feed_tries_every_gateway_however_short_its_patience`.
