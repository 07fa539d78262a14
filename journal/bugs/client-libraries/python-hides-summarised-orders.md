# Python's finished orders left out summarised ones in silence

**Found by:** an independent tester of this round's fixes, with `python-hides-summarised-orders`.

**How it showed:** After a catch-up from summaries, `finished_orders` and `fetch_closed_orders` lacked an order that had filled.

**Cause:** The client read only the `gaps` of a list's coverage.

**Fix:** For finished orders, summarised blocks are reported as a gap.

**Cost:** Such a list raises `HistoryIncomplete` unless it has `on_gap`.

**What failed on the way:** Nothing.

**Test:** `test_summarised_blocks_are_a_gap_in_the_finished_orders_and_not_in_the_fills`.
