# Unsure value hides or ends a shortfall

**Found by.** An independent review, and an independent test of repairs.

**How it showed.** A lock of units worth $20 ended a shortfall of $390, which lifted the hold on withdrawals. A gain at
the backup's mark, or a claim whose price was suspect, kept a shortfall from being recorded at all.

**Cause.** `surplus` counted gains at the marks in force, and claims at the last accepted price. One block of such cover
deleted the record. A sweep could also cover the debt, by closing the debtor above the mark at a stranger's cost.

**Fix.** A repair records all that it takes from an account, whatever seems to cover it. Only sure value ends the record,
and never in a pause. A charge is recorded against its payer in the same way. A sweep closes such an account at the marks.

**Cost.** Withdrawals wait while a debited account rests on a price in doubt, until the price is sure or the operators decide.
The fund, and not the winners, bears a real bankruptcy of an account with a shortfall. The audit does not bound the
shortfall of an account with a price in doubt, and after a repair it allows any bankrupt account to close at the marks.

**Test.** `a_lock_of_a_collapsed_asset_ends_no_shortfall`, `a_gain_at_the_backups_mark_hides_no_shortfall`,
`a_suspect_price_hides_no_shortfall`, `a_charge_that_only_collapsed_units_cover_passes_the_shortfall_to_the_payer`.
