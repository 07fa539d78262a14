# `orders` listed an order twice

**Found by:** the independent check of the history, script `history/orders-lists-twice`.

**How it showed:** One list in five had an order both as open and as filled.

**Cause:** The order ended between the command's two requests.

**Fix:** An open report is dropped if the order is among the finished.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `an_order_that_ended_between_the_two_lists_is_shown_once_as_finished` in `tidewater`.
