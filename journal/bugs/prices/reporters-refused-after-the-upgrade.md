# Reporters with long deadlines were refused for up to a minute after the upgrade

**Found by** reading the fix in [old-report-counts-as-new.md](old-report-counts-as-new.md).

**How it showed.** In a test, a reporter whose usual deadline the venue did not know was refused after an outage, and prices stayed old.

**Cause.** Version 2 did not note how long each reporter's reports live, and a refused report taught the venue nothing.

**Fix.** Reports that waited arrive together, each with more time left than the last. So a reporter whose refused reports keep the same time left for a second is believed.

**Cost.** Such a reporter is still refused for a second, or once if it reports less often. Reports that a proxy lets out at the very pace at which they were signed pass for new.

**What failed on the way.** Nothing.

**Test.** `a_reporter_whose_usual_deadline_is_not_known_is_heard_a_second_after_an_outage`, in the venue crate.
