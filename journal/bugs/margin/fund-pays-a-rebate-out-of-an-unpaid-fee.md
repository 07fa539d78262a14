# The fund paid a rebate out of an unpaid fee

**Found by.** A reading of the rules, after [a false alarm](../checks/an-unpaid-fee-looked-like-a-loss.md) in the money search.

**How it showed.** A taker with $1 left closed its position, its maker got the whole rebate, and the fund's value fell.

**Cause.** A rebate was capped at the taker's fee, but anyone may close for a fee that it cannot pay.

**Fix.** From version 5, a rebate is also at most the taker's solvency after the trade and before its fee.

**Cost.** Such a maker gets less. A reducing fill with a rebate values the taker once more. In version 5, closes in several markets in one block each counted the same solvency, since markets match side by side. From version 6, a close that pays a rebate and lacks margin waits until its market is alone.

**Test.** `a_rebate_is_at_most_what_the_taker_can_pay`, `closes_in_several_markets_do_not_count_the_same_solvency_toward_their_rebates`, and the audit's `a_rebate_may_be_cut_to_what_its_taker_can_pay`.
