# Unsure value hides or ends a shortfall

**Found by.** An independent review, and an independent test of repairs.

**How it showed.** A lock of units worth $20 ended a shortfall of $390, which lifted the hold on withdrawals. A gain at
the backup's mark, or a claim whose price was suspect, kept a shortfall from being recorded at all.

**Cause.** `surplus` counts gains at the marks in force, and claims at the last accepted price. One block of such cover
deletes the record.

**Fix.** None yet. An untried design counts no unrealised gain, provisional cash, sealed claim or unit that no report
has vouched for, takes prices in doubt at their worse values, and ends nothing during a pause. A repair would record the
larger of its effects by that measure and by the present one, since a removed claim with an old price has no sure value.
The audit's upper bound in `bad_debt_range` must widen to match.

**Test.** Expected to fail: `a_lock_of_a_collapsed_asset_ends_no_shortfall`,
`a_gain_at_the_backups_mark_hides_no_shortfall`, `a_suspect_price_hides_no_shortfall`.
