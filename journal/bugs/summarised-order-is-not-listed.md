# An order that was placed and ended in summarised blocks is not among the finished orders

**Found by:** the work on [summarised-order-is-denied](summarised-order-is-denied.md).

**How it showed:** Such an order is found by its id if it traded, but the list of finished orders lacks it. The coverage of the list names the
summarised blocks.

**Cause:** Summaries have an order's fills, but not its terms or its end.

**Fix:** None yet. Following these orders in memory has no bound, since a catch-up can span hours of full load.

**Test:** `an_order_that_was_placed_and_ended_in_summaries_is_listed` in `history`, which is expected to fail.
