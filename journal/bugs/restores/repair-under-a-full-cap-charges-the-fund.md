# A repair under a full supply cap charged the fund for units in the pool

**Found by.** An independent test of repairs.

**How it showed.** With a cap of 0, a ledger forgot a payout of $9,000. The winner got its cash back, the fund was charged as much, and another winner was written down and liquidated.

**Cause.** Units that were back in the pool needed room under the cap, unless the whole statement agreed. So did a forgotten seizure whose lien had expired.

**Fix.** From version 5 the pool counts every unit that cash stands against. Only deposits wait for room. The audit requires that the fund is charged only for units that are missing.

**Cost.** A statement can take an asset past its cap, by as much as the repair's `cash_max` allows.

**Test.** `units_that_are_back_in_the_pool_count_under_any_cap`, `a_forgotten_seizure_from_an_expired_lien_counts_under_any_cap_and_a_deposit_waits`, and `a_charge_to_the_fund_for_units_that_are_in_the_pool_is_caught` in the audit.
