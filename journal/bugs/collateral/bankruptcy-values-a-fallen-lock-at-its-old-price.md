# Bankruptcy valued a lock made after a fall at its old price

**Found by.** The work on collateral that is locked while its price is suspect, which the independent check of the money rules began.

**How it showed.** A jump in marks left such an account with a debt, which the fund bore. With no reports at all, such units also paid a
debt at the old price, although sound collateral could have paid it later.

**Cause.** Margin counted those units at the reported price, and solvency at the last accepted one. An `old` price shows no fall at all.

**Fix.** Units that were locked during a doubt back no new risk, and pay only what no other claim could. Once a fall has been reported they
count at that price, toward solvency as against a breach.

**Cost.** Until the doubt ends, a lock in that asset opens no position. After a report of a fall, even a wrong one, it must be large
enough at the reported price.

**What failed on the way.** The first version valued them at the reported price, and [a wrong report](absurd-price-seizes-a-top-up.md) then
cost the owner. The second left them out of solvency in any doubt, and the third in any but the first 10 s after an outage. Independent
checks then had a trader with $97,980 of equity closed as bankrupt, because the marks came back a second before its collateral's price
(scripts `outage-top-up-does-not-stop-a-bankruptcy` and `top-up-in-doubt-is-bankrupt`). The fourth left them out after a reported fall, which
[bankrupted a solvent trader](wrong-report-bankrupts-a-top-up.md) too.

**With a dead feed.** Version 3 still gave such units their last price while nobody reported one. With default settings, $5,000 of a collapsed asset
held a losing position open, and cost the fund $175,435. In version 4 [they give no solvency without a current report](../../stale-collateral-prices.md).
That can close an honest trader whose top-up has no price.

**Test.** `a_jump_closes_its_account_where_its_reported_value_runs_out`, `an_asset_that_collapsed_while_nobody_reported_it_leaves_the_fund_no_debt`,
and the others in crates/rules/venue/tests/venue/falls.rs.
