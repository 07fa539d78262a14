# Bankruptcy valued a lock made after a fall at its old price

**Found by.** The work on collateral that is locked while its price is suspect, which the independent check of the money rules began.

**How it showed.** A jump in marks left such an account with a debt, which the fund bore. With no reports at all, such units also paid a
debt at the old price, although sound collateral could have paid it later.

**Cause.** Margin counted those units at the reported price, and solvency at the last accepted one. An `old` price shows no fall at all.

**Cost.** Until the doubt ends, a lock in that asset opens no position and does not save its owner from a bankruptcy. Just after an outage
it does, while its price is awaited. If the asset has collapsed meanwhile and the marks come back first, the fund can bear that one jump.

**Cost.** Until the doubt ends, a lock in that asset opens no position and does not save its owner from a bankruptcy. That includes a top-up
just after an outage, if the marks come back before its price. The second version had no exception for awaited prices, and the independent
check of the core closed a trader with $97,980 of equity that way (script `outage-top-up-does-not-stop-a-bankruptcy`).

**What failed on the way.** The first version valued them at the reported price, and kept a second count for units locked with no reports.
It passed its tests, but [a wrong report](absurd-price-seizes-a-top-up.md) then cost the owner. Counting them for nothing against a breach
too would have liquidated traders whose top-up arrived a moment before the first price after an outage.

**Test.** `a_jump_closes_its_account_where_the_other_collateral_runs_out`,
`it_pays_no_debt_that_other_collateral_could_pay_once_there_are_prices` and the others in crates/rules/venue/tests/venue/falls.rs. The audit
catches each half in crates/checks/audit/tests/audit/backing.rs.
