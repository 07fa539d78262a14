# Fallen units paid a whole debt that sound collateral covered

**Found by.** An independent test of money under version 4.

**How it showed.** FERRO that was reported at $1,000 paid a debt of $30,090, beside 60,000 SALT. The fund lost $29,090.

**Cause.** With margin to free, the last seizure left the live sound claims out. Cash that was raised at the old price was never corrected.

**Fix.** Live sound claims come off the debt, and every seizure at a price in doubt is [provisional](../../provisional-seizures.md).

**Cost.** See [the decision](../../provisional-seizures.md#costs).

**Test.** `units_in_doubt_pay_none_of_a_debt_that_live_sound_claims_cover`, `the_owner_of_fallen_units_bears_their_fall`.
