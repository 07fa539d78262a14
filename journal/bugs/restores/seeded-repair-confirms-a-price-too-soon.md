# A seeded repair confirmed a price too soon

**Found by.** The audit's seeded restores, at seed 1187.

**How it showed.** The history ended with a frozen link and no violation.

**Cause.** The test, not the venue. It confirmed a price that was still old, and ignored the refusal. The price then returned suspect, so the venue rightly refused the last statement too.

**Fix.** The test waits for reports before it confirms. Seeds 38 and 50 of the firms' histories, which once ended unrepaired, were already whole.

**Cost.** None.

**Test.** `a_link_reopens_once_a_price_that_returned_suspect_is_confirmed`.
