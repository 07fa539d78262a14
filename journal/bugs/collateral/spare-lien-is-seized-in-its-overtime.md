# A lien that its account does not need is seized in its overtime

**Found by** the drill `short-fuse`, in one run of several.

**How it showed.** One seizure of $74 landed at its lien's expiry, on a link that had been fresh for five seconds. Its account had $2,850 of equity without that lien, and needed $560.

**Cause.** Version 7 keeps part of a lapsed claim while positions [would rest on a dark link](lapse-rests-on-a-dark-link.md). The account lost money meanwhile. When the dark link returned, the lapse called that debt, and the
earliest expiry paid first, however near or long past it was. So the fix for dark links had made seizures after the expiry that nothing needed.

**Fix.** `SpareLiensPayLast`: a lien within half a window of its expiry, or past it, pays after the others that have time left, if the account has no gap at the worst values without it. It then goes home whole.
An account that needs the lien still pays from it, which is what overtime is for.

Dropping the claim with the debt unpaid lost, since every other drop and release leaves an account that owes nothing. Excusing overtime in the drill would have hidden the bug.

**Cost.** The debt may be paid in an asset with a higher conversion fee.

**Tests.** `a_lapse_frees_no_sound_lien_on_the_strength_of_a_claim_on_a_dark_link`, whose last line expected the late seizure, `a_lien_that_expired_in_an_outage_goes_home_whole_if_another_can_pay` and `a_lien_that_stayed_for_a_dark_link_pays_in_its_overtime_if_its_account_needs_it`.
