# The last seizure turned fallen units into cash that could be paid out

**Found by.** An independent test of money under version 4.

**How it showed.** FERRO worth $1,000 became $61,740 of cash for margin, and the fund lost $60,740.

**Cause.** Margin was worked out at the reported price and raised at the old one, for good.

**Fix.** The seizure is [provisional](../../provisional-seizures.md): its cash frees nothing, and is corrected when a price is accepted.

**Cost.** See [the decision](../../provisional-seizures.md#costs).

**Test.** `their_cash_frees_nothing_until_the_price_is_accepted`, `no_loss_rests_on_their_cash_in_the_block_that_confirms_the_fall`, and the audit's `fallen_units_are_bought_at_their_old_price`.
