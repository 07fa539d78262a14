# An order that traded in summarised blocks was said never to have existed

**Found by:** the independent check of the history, as another case of its find 3.

**How it showed:** Its id gave `no_such_order`, and its client id gave an older order. An order that was first seen later lacked its earlier fills.

**Cause:** Summaries have fills and no orders, and a fill of an order that was not being followed was not counted anywhere.

**Fix:** Such fills are filed under the order's ids, and a report is made or completed from them. A list's coverage names the summarised blocks.

**Cost:** One more entry for each such fill. These orders are not in the list of finished ones, and their terms are not known.

**What failed on the way:** Keeping them in memory as open orders has no bound, since a catch-up can span hours of full load.

**Test:** `an_order_that_was_placed_in_summaries_is_found_by_its_fills` in `history`.
