# An unconfirmed fall was bought at the old price

**Found by.** The triage of the known issues of 0.2.0.

**How it showed.** An asset truly fell from 100 to 5, and operators confirmed that only after a debtor's lien had expired. The fund lost $76,324, and the
debtor, who was solvent at either price, took 97% of its top-up home.

**Cause.** The last seizure both took units and priced them, and the only accepted price was the old one.

**Fix.** It also takes what the reported price would need, and [holds those units for their owner](../../stale-collateral-prices.md) until the price is known.

**Cost.** After a wrong report, the owner waits for those units until the reporters correct it.

**Test.** `a_true_fall_that_is_confirmed_too_late_costs_the_fund_nothing`, and the others in crates/rules/venue/tests/venue/held.rs.
