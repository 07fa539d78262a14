# A line with an older time replaced a newer price

Found by an independent test of the clients.

**How it showed.** Two lines came out of order, and the mark was the one observed 1.5 s earlier.

**Cause.** The last line for a name always won.

**Fix.** The oracle remembers the latest time for each name, across reports, and ignores a price with an earlier one.

**Cost.** None. Lines with no time still count in the order written.

**Test.** `a_price_replaces_none_that_was_observed_later`.
