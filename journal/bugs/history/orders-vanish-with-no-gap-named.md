# A lost segment took an earlier range's orders with it, and no gap was named

**Found by** an independent test of the history.

**How it showed.** A list of finished orders had 0 of 5, and the Python client raised nothing.

**Cause.** Reports are filed at the end of a batch, so they can be in a later segment than their blocks.

**Fix.** A list of orders names as a gap every block whose reports an absent segment may have. Clients need no change.

**Cost.** That gap can be a segment wider than what is missing.

**Test.** `a_list_of_orders_names_a_gap_if_their_reports_are_in_a_later_segment_that_is_absent` in `crates/access/history/tests/history`.
