# Two accounts keep a fee tier for nothing

**Open.**

**Found by.** The independent review of known limits (W37, J38).

**How it shows.** With a tier of `10000:0.0001:-0.0001`, two accounts that have earned it trade back and forth in each period. They keep the tier,
and together pay nothing. They gain no cash by it, and there are no tiers until operators set some.

**Cause.** A rebate may be as large as the same fill's taker fee, and such a fill still counts as volume.

**What was tried.** Nothing. Operators avoid it by keeping every rebate below every taker fee.

**Test, expected to fail.** `two_accounts_cannot_keep_a_tier_for_nothing_by_trading_with_each_other`.
