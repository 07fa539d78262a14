# After a power cut, a lien with days left paid a last seizure

**Found by.** The independent check of recorded requests, script `power-cut-seizes-a-long-lien`. No release had it.

**How it showed.** A mark was suspect at an absurd price when the venue lost power. All 50,000 SALT of a lien with three days left was seized for a debt of $45.

**Cause.** [After a power cut](clocks-back-credit-outlives-lien.md) the upper bound is past every expiry until the link answers. The last seizure took every lien to be about to
expire. Claims in doubt were seized as if they could not wait, and liens that may have expired no longer came last.

**Fix.** All three go by the wall clocks' estimate, as the grace does. So do the audit and the expiries in the `risk` view.

**Cost.** If those clocks are behind, a last seizure is late by as much.

**What failed on the way.** Nothing.

**Test.** `a_power_cut_brings_no_last_seizure_from_a_lien_with_days_left`, `a_power_cut_has_no_long_lien_seized_at_a_price_in_doubt`,
`after_a_power_cut_a_lien_that_may_have_expired_still_pays_last`.
Simulator seeds 37874, 37954, 37980, 38066 and 38097 seized from an account that owed nothing at 42cbeda7, which lacked this fix. Each was a last seizure under such a
bound, and all five pass there with only this change to the venue.
