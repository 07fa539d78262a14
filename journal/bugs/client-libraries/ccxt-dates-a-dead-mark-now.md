# CCXT gave a dead mark, dated now

**Cause.** Tickers, funding rates and the first result of `watch_mark_price` took the last mark without looking at `fresh`.

**Fix.** They leave `markPrice` out while the venue doubts it. The other clients already give `fresh` and `doubt` beside the mark.

**Test.** `test_a_mark_in_doubt_is_not_dated_now`.
