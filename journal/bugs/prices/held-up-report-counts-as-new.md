# A price report that was held up counted as new

**Found by.** The independent review of known limits (W35).

**How it showed.** Reports with a deadline of 30 s set the mark when they arrived 20 s late at a running venue, or 28 s late after an outage.

**Cause.** A report carries no time of signing, so its age counts from its block. [The earlier fix](old-report-counts-as-new.md) acted only after
an outage, and only on reports with more than 5 s left. The project's own clients give reports 2 s, and were not affected.

**Fix.** In version 4 a report's age counts from [a block that it echoes](../../timed-reports.md), and a report without one is refused.

**Cost.** Every reporter must upgrade before the activation.

**What failed on the way.** Refusing every long deadline broke working reporters. Version 3 guessed a report's age from the time left to its deadline,
and so took reports that were all held up for the same time.

**Test.** `reports_that_are_held_up_set_no_mark_however_steadily_they_come`, `a_report_from_before_a_power_cut_gives_neither_a_price_nor_a_time`.
