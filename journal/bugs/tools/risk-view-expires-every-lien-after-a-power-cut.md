# After a power cut, the risk view showed every lien as about to expire

**Found by.** A lead of the independent check of the core fixes. No release had it.

**How it showed.** By reading, and then in a test. Until its link answered, a long lien counted in the nearest of the `risk` view's expiries.

**Cause.** [After a power cut](../links-and-time/clocks-back-credit-outlives-lien.md) the upper bound is past every expiry, and the view read it as it was. [Seizures](../links-and-time/power-cut-seizes-a-long-lien.md) had the same mistake.

**Fix.** It goes by the wall clocks' estimate.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `the_risk_view_shows_no_long_lien_as_expiring_after_a_power_cut`.
