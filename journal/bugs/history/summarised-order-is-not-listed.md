# An order that was placed and ended in summarised blocks was not among the finished orders

**Found by:** the work on [summarised-order-is-denied](summarised-order-is-denied.md).

**How it showed:** Such an order was found by its id if it traded, but the list of finished orders lacked it.

**Cause:** Summaries have an order's fills, but not its terms or its end, so the history filed no report.

**Fix:** The list also walks the account's fills that have no report. Each order that the venue no longer has is listed once, at the time of its last fill.

**Cost:** For an account with such fills, each page asks the venue for its open orders. An order that never traded leaves nothing in a summary, and is not listed.

**What failed on the way:** Following these orders in memory has no bound, since a catch-up can span hours of full load.

**Test:** `an_order_that_was_placed_and_ended_in_summaries_is_listed` and `orders_from_summaries_are_listed_once_among_the_others_unless_they_are_still_open` in `history`.
