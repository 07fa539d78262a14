# A wrong report of a fall bankrupted a trader who had topped up

**Found by.** The independent check of the money fixes, script `top-up-in-doubt-is-bankrupt`.

**How it showed.** A trader topped up while the reporters wrongly showed a fall, and the mark then jumped. It was closed as bankrupt, although it was solvent
even at the reported price.

**Cause.** [An earlier fix](bankruptcy-values-a-fallen-lock-at-its-old-price.md) left such units out of solvency, so that no debt could rest on them.

**Fix.** Until they lapse they count at the reported price, as they do against a breach. The trader is then solvent whoever is right. They are still
[never bought at that price](absurd-price-seizes-a-top-up.md), and now wait for the last seizure, so that operators can confirm a true fall first.

**Cost.** Until version 4, [the fund bought them at the old price](unconfirmed-fall-is-bought-at-the-old-price.md) if a true fall stayed unconfirmed until half-way.

**What failed on the way.** Seizing at the reported price and repaying later would still let an absurd price take a whole top-up.

**What remains** is a [known limit](../../../docs/guarantees.md#money). A top-up that is too small at the reported price does not save its owner. Up to the jump, the venue's blocks are the same whether the report
is right or wrong. If it is right, keeping the position leaves a debt with nothing behind it, and anyone could arrange that with collateral bought after the fall.
No rule serves both, and margin must be backed.

**Test.** `a_wrong_report_of_a_fall_does_not_bankrupt_a_trader_who_has_topped_up`, `a_debt_that_rests_on_it_waits_for_the_operators_and_costs_the_fund_nothing`.
`a_top_up_that_is_too_small_at_a_wrong_report_costs_only_the_position` shows the limit's bound.
The same argument holds for [a dead feed](../../stale-collateral-prices.md), for which `a_top_up_on_a_dead_feed_prevents_a_bankruptcy` is expected to fail.
