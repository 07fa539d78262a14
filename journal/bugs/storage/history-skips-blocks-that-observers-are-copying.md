# A history skipped blocks that the observers were still copying

**Found by** an independent test of the operators' tools, in 0.5.0.

**How it showed.** It took a gap for good, and both observers had the blocks seconds later.

**Cause.** An observer answered `records_gone` for whatever it lacked.

**Fix.** It answers `unavailable` until every other listed observer has said that it neither has those blocks nor has yet to execute them. Damaged summaries are now fetched again too.

**Test.** `a_new_observer_shows_that_it_lacks_the_past_and_a_history_waits_for_it`, `blocks_that_no_observer_has_are_said_to_be_gone_and_stay_counted` and `a_damaged_summary_is_fetched_again`.
