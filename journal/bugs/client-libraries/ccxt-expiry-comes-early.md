# CCXT's expiry came early on a venue whose clock was ahead

Found by an independent test of the clients.

**How it showed.** With the venue 120 s ahead, an order whose `goodTillDate` was 130 s away was cancelled within 15 s.

**Cause.** The caller's time was passed on as a stamp.

**Fix.** `venue_stamp` adds the venue's lead, from the checked clock that deadlines use. Lists still go by the venue's stamps, so that a `timestamp` can start the next page.

**Cost.** None.

**Test.** `test_an_expiry_allows_for_a_venue_whose_clock_is_ahead`.
