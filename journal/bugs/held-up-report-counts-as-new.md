# A price report that was held up counts as new

**Open.**

**Found by.** The independent review of known limits (W35).

**How it shows.** Reports with a deadline of 30 s set the mark when they arrive 20 s late at a running venue, or 28 s late after an outage.

**Cause.** A report carries no time of signing, so its age counts from its block. [The earlier fix](old-report-counts-as-new.md) acts only after
an outage, and only on reports with more than 5 s left. The project's own clients give reports 2 s, and are not affected.

**What was tried.** Refusing every long deadline broke working reporters. A signed time in each report needs a new command, and has not been tried.

**Tests, expected to fail.** `a_report_that_was_held_up_while_the_venue_ran_sets_no_mark` and
`a_report_that_waited_out_an_outage_until_its_last_seconds_sets_no_mark`.
