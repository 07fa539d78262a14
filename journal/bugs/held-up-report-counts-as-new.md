# A price report that was held up counted as new

**Found by.** The independent review of known limits (W35).

**How it showed.** Reports with a deadline of 30 s set the mark when they arrived 20 s late at a running venue, or 28 s late after an outage.

**Cause.** A report carries no time of signing, so its age counts from its block. [The earlier fix](old-report-counts-as-new.md) acted only after
an outage, and only on reports with more than 5 s left. The project's own clients give reports 2 s, and were not affected.

**Fix.** At any time, a report is refused if it has less time left than its reporter's last, by over `price_age_max`.

**Cost.** A reporter that shortens its deadline by that much is refused for a second.

**What failed on the way.** Refusing every long deadline broke working reporters.

**Still open.** Reports that are all held up for the same time are taken after a second. They are the same commands, at the same times, as those of a
reporter that starts again with a shorter deadline, so no rule can refuse only the first. A new command with a signed time would protect only reporters
that change to it, and those can already change to a deadline of 2 s.

**Test.** `a_report_that_was_held_up_while_the_venue_ran_sets_no_mark`, `a_report_that_waited_out_an_outage_until_its_last_seconds_sets_no_mark`.
`reports_that_are_all_held_up_for_the_same_time_set_no_mark` is expected to fail.
