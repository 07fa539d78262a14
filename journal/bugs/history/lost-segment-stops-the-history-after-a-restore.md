# An absent segment stopped the history after a ledger's restore

**Found by** an independent test of the history.

**How it showed.** The venue was restored to before a dropped segment, and the history stored nothing more.

**Cause.** It waited to read the lost blocks, to take them out of its orders, candles, marks and fees.

**Fix.** It cuts those back to what it can read, and names the rest as a gap. It also works out absent segments' gaps again, which had kept the numbers of undone blocks.

**Cost.** Up to a segment's candles and marks are lost, even if a backup has that segment, and the gap stays. The history cannot tell whether a copy will ever come.

**Test.** `a_history_follows_a_restore_that_undoes_absent_segments`, `after_any_mishaps_each_answer_is_right_or_says_what_it_lacks_and_nothing_is_lost` in `crates/access/history/tests/history`.
