# Rounding showed a margin ratio on either side of a breach as 100%

**Found by.** The independent check of the dashboard in a browser, find 8.

**How it showed.** 99.7% and 100.4% were both "100%", and 0.004 BTC was "0". `tidewater risk` did the same within 0.05%.

**Cause.** The number of places was fixed.

**Fix.** A share gets the places that keep it off 100%, and a small total gets three digits.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `test_rounding_hides_neither_a_breach_nor_a_small_total`, `only_a_whole_share_is_shown_as_100_percent`.
