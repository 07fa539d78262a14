# The grace after an outage excused a lien that had expired

**Found by.** The independent check of links, script `links/grace-outlives-lien`.

**How it showed.** A position stayed open for as long as its relay was away, with its funds gone, and left a bad debt of
$8,045.

**Cause.** A grace excused every lapsed claim for up to 15 minutes, even one that may have expired.

**Fix.** Such a claim is excused for 30 s at most. A lapse on a dark link pays no fee. A claim that a grace excuses on a
link that is back has its last seizure in time.

**Cost.** The overnight promise is narrower. If the stop was longer than a lien had left and its link is over 30 s late,
a sound position is closed, with no fee. The venue cannot tell that case from a real expiry, and the brief ends credit
before expiry.

**What failed on the way.** Nothing.

**Test.** `a_grace_excuses_a_lien_that_may_have_expired_for_30_s_and_the_close_is_free`,
`a_grace_that_runs_into_expiry_keeps_margin_from_a_lien_whose_link_is_back`.
