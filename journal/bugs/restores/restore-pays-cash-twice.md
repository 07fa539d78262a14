# A restore let the same money leave twice

**Found by.** Independent tests of the known bugs and of the runbook.

**How it showed.** A parent sent $2,900 to a sub-account, which took a payout. After a restore of the venue, the parent took it again.
After a restore of a collateral ledger, a parent released the margin on which its sub-account had lost $3,000. The fund paid both times, and the audit was clean.

**Cause.** A repair corrects each account alone. The transfer, trade or move between two accounts is only in the lost blocks. `cash_max` bounds the cash that moves, and not the loss.

**Fix.** From version 5 the venue records the bad debt that a repair adds, and lets nothing leave until the operators have charged it to an account or accepted it. [The decision](../../shortfalls.md) has the options.
The audit works out that debt for itself, and reports any payout or release before the decision.

**Cost.** All payouts and releases wait for one or two proposals. The venue stores the shortfalls. A loss on units that are no longer locked still falls on the fund.

**Test.** The venue's `repair/shortfalls.rs`, `money_that_leaves_before_a_shortfall_is_decided_is_caught` in the audit, and `a_shortfall_stops_withdrawals_until_it_is_charged_or_accepted` on real processes.
