# A lien that its account does not need is seized in its overtime

**Found by** the drill `short-fuse`, in one run of several.

**How it showed.** One seizure of $74 landed at its lien's expiry, on a link that had been fresh for five seconds. Its account had $2,850 of equity without that lien, and needed $560.

**Cause.** Version 7 keeps part of a lapsed claim while positions [would rest on a dark link](lapse-rests-on-a-dark-link.md). The account lost money meanwhile. When the dark link returned, the lapse called that debt, and the
earliest expiry paid first, however near or long past it was. So the fix for dark links had made seizures after the expiry that nothing needed.

**Fix.** `SpareLiensPayLast`: a lien within half a window of its expiry, or past it, pays after the others that have time left, if the account has no gap at the worst values without it and without claims on dark links. It then goes home whole.
An account that needs the lien still pays from it, which is what overtime is for.

Dropping the claim with the debt unpaid lost, since every other drop and release leaves an account that owes nothing. Excusing overtime in the drill would have hidden the bug.

**Cost.** The debt may be paid in an asset with a higher conversion fee. It also comes out of a lien that gives credit, so the account has less equity for a later fall.

**Its check.** An independent reader found that the first fix counted credit on dark links, which `a_claim_on_a_dark_link_spares_no_lien_at_a_settlement` now shows.
The audit allows the rule for any account that is not in breach, and does not require it. Only the drills' `missed_seizures` and the tests below would see this bug return.

**Tests.** `a_lapse_frees_no_sound_lien_on_the_strength_of_a_claim_on_a_dark_link`, whose last line expected the late seizure, `a_lien_that_expired_in_an_outage_goes_home_whole_if_another_can_pay` and `a_lien_that_stayed_for_a_dark_link_pays_in_its_overtime_if_its_account_needs_it`.
