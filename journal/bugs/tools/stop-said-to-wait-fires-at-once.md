# The command line said "waiting" for a stop that fired at once

**How it showed:** `order buy BTC 1 --stop 90` at a mark of 100 printed "1 waiting", and bought in the next block, with no stop-loss.

**Cause:** A receipt shows every order with a trigger as open, since it fires only from the next block on.

**Fix:** After placing or moving a trigger, `order` and `amend` read the mark and the account, and say if it was reached. Refusing such an order
would leave a position unprotected when the mark passes a stop-loss on its way to the venue.

**Test:** `a_trigger_that_the_mark_has_reached_is_not_said_to_wait` in `tidewater`.
