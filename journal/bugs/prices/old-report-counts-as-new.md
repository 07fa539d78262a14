# A report that waited out an outage set the mark

**Found by.** The independent check of known faults, script `known/w35-old-report-counts-as-new`.

**How it showed.** A report signed 25 s before liquidated a solvent long.

**Cause.** A report's age counts from its block, and its deadline may be 60 s.

**Fix.** The venue remembers how much time each reporter's last report had left. After an outage longer than `price_age_max`, it refuses
a long-lived report whose time left differs from that by more.

**Cost.** A reporter that changes to a long deadline during such an outage is [refused for a second](reporters-refused-after-the-upgrade.md). A [later fix](held-up-report-counts-as-new.md)
covers reports that arrive in their last 5 s, or are held up while the venue runs.

**What failed on the way.** The first fix refused every report with a long deadline. That broke the checker, the test fixtures and an
outside load script, and would have broken any such reporter that works today.

**Test.** `a_report_that_waited_out_an_outage_is_refused_and_a_new_one_is_not`.
