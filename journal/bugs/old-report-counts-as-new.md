# A report that waited out an outage set the mark

**Found by.** The independent check of known faults, script `known/w35-old-report-counts-as-new`.

**How it showed.** A report signed 25 s before liquidated a solvent long.

**Cause.** A report's age counts from its block, and its deadline could be 60 s.

**Fix.** A report whose deadline is further ahead than `price_age_max`, or 5 s, is refused. A program that signs such
reports fails from its first, and not only after an outage.

**Cost.** Reporters with programs of their own must use short deadlines. A report carries no time of signing, so a
long-lived one that first arrives in its last seconds still counts.

**What failed on the way.** The checker and the test fixtures signed reports with long deadlines, and had to change.

**Test.** `a_report_whose_deadline_would_let_it_outlast_its_age_is_refused`.
