# The audit forgot how long a halted market had waited

**Found by.** Seed 74 of the money search's `a_deficit_beside_dead_marks_stays_within_the_bounds`.

**How it showed.** The audit reported `bad_price`: "market 2 came back without waiting for market 0". The venue was right.

**Cause.** [Prices that turned old together](../../old-prices.md) wait for `price_age_max` from the first one's report. That first market was halted meanwhile, and the audit counted only from prices that were still old.

**Fix.** It keeps the start of the wait until the prices come into force. That covers a delisting and a reopening too.

**Test.** `a_wait_for_old_prices_counts_from_a_market_that_is_halted_or_delisted_meanwhile`.
