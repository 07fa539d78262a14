# After a power cut, a reporter that backed off was never heard again

**Found by.** The independent check of the core fixes, script `slow-reporter-is-never-heard-again`. No release had it.

**How it showed.** Reporters that waited over 10 s after each error were refused at every try, and the venue had no prices. `tidewater oracle` was not affected.

**Cause.** A regression of [the fix](unmeasured-outage-lets-old-reports-in.md) that asks each reporter for a second of steady reports. A gap of over `price_age_max` began that second again.

**Fix.** A gap begins it again only if the reporter was heard before the gap.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_reporter_that_backs_off_after_a_refusal_is_heard_at_its_next_try`, and `two_reports_that_were_held_up_alike_at_different_times_are_no_steady_stream` for the opposite error.
