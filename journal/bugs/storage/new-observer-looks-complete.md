# A new observer looked complete, and replacing both lost every record

**Found by** two independent tests, of the replicas and of the tools, in 0.5.0.

**How it showed.** A firewall kept new observers from the old. No metric or finding showed that, and the runbook said to go on. `doctor` also passed observers whose `records/` was full.

**Cause.** Only holes between two runs counted as gaps, and the runbook's sign was a capacity.

**Fix.** One measure, `Coverage`, runs from the last block that retention dropped to the last that was executed. The metric, `doctor`, `servers list` and `servers remove` all use it.

**Test.** `a_new_observer_shows_that_it_lacks_the_past_and_a_history_waits_for_it`, `blocks_that_retention_has_dropped_are_not_missed_even_by_a_new_observer` and `an_observer_is_spare_only_if_those_that_stay_have_all_that_it_may_have`.
