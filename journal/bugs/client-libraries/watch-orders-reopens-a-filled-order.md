# `watch_orders` reopened a filled order, or closed it twice

Found by an independent test of failovers.

**How it showed.** After an outage, orders went from `closed` to `open` and back, and the last finished one came again.

**Cause.** Reports are read ahead of the feed, and older events were then applied on top of them.

**Fix.** An order's events are skipped up to its last report. A snapshot gives only what has changed, and a feed that starts again further back repeats no order or fill.

**Cost.** None.

**Test.** `test_a_filled_order_is_given_once_and_never_reopens` and `test_a_feed_that_starts_again_further_back_repeats_no_fill`.
