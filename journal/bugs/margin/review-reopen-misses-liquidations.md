# `review` foresaw no liquidation from reopening a market

**Found by:** the independent check of the history, script `history/review-reopen-misses-liquidations`.

**How it showed:** An account was bankrupt two seconds after a reopening that was said to breach nobody.

**Cause:** The rehearsal's reporters started from the mark, which a halt holds still.

**Fix:** A halted market's price starts from the median of its latest reports.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `the_review_of_a_reopening_starts_from_the_reported_price` in crates/tidewater/tests.
