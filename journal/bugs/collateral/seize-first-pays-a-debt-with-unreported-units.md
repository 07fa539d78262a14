# Unreported units could be put first in the order of seizure

**Found by.** An independent test of money under version 4.

**How it showed.** A preference or an earlier expiry, with the lapse of a tiny lien, had 206 unreported FERRO pay $20,116. The fund lost $19,910.

**Cause.** Only `pay_debt` and releases kept such units out.

**Fix.** In every plan they pay only what the vouched units cannot. A plan passes over a claim that may not pay, where it used to stop.

**Cost.** None found. A release that used to be refused now pays from the sound claims.

**Test.** `unreported_units_do_not_pay_first_by_a_preference_or_an_earlier_expiry`, `a_last_seizure_takes_no_unreported_units_for_a_debt_that_sound_ones_cover`, `unsure_units_pay_last_and_at_the_accepted_price`.
