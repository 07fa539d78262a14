# A payment after a change of terms stops the venue

**Found by** an independent test of 0.5.0, script `money/pay-debt-beside-a-change-of-terms-stops-the-venue`, and `halts/preview-after-a-change-of-terms-stops-a-replica`.

**How it showed.** The operators lengthened `price_age_max`, which made an old price good. A `pay_debt` from units that were locked in that doubt then stopped every replica, and its preview stopped the one that answered.

**Cause.** Only a price report forgot which units had been added in a doubt. After an operation they were still marked, so the checks passed and the seizure took nothing.

**Fix.** One function, `rederive`, brings derived state up to date after reports and operations. Debug builds assert that it has nothing to do after each command, operation and block. In every version, a payment that would take nothing is refused, which defines the block that stopped.

**Test.** `a_change_that_ends_a_doubt_lets_the_units_that_were_locked_in_it_pay_at_once`, and `operators_restores_and_traders_together_stop_no_ledger`. No earlier search had mixed operations with commands.
