# Two accounts kept a fee tier for nothing

**Found by.** The independent review of known limits (W37, J38).

**How it showed.** With a tier of `10000:0.0001:-0.0001`, two accounts that had earned it traded back and forth in each period. They kept the tier,
and together paid nothing.

**Cause.** A rebate may be as large as the same fill's taker fee, and such a fill still counted as volume.

**Fix.** A trade between two orders adds to neither volume unless its fees add up to more than the $0.000001 that rounding can give.

**Cost.** Honest trades that pay the fund nothing earn no volume either, nor do those in a market with no fees.

**What failed on the way.** Refusing such schedules was dropped on paper. It would not mend those that are in force.

**Test.** `two_accounts_cannot_keep_a_tier_for_nothing_by_trading_with_each_other`, `a_fee_that_is_only_rounding_earns_no_volume`.
