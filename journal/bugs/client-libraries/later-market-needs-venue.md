# A later market's history could not be read by name while the venue was silent

**Found by:** the independent check of the history, script `history/later-market-needs-venue`.

**How it showed:** Its fills, finished orders and candles gave 503.

**Cause:** Only the venue was asked for a name that was not a founding one.

**Fix:** If the venue is silent for 3 s, the listings in the history are used.

**Cost:** None.

**What failed on the way:** Asking the history first could give the number that a restore has just taken away.

**Test:** `a_list_refuses_a_market_that_does_not_exist_and_finds_a_later_one_without_the_venue` in `tidewater`.
