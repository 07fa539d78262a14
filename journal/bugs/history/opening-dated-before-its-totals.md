# A collateral statement's opening is dated before its totals

**Found by.** An independent test of the fixes to the history, which had caused it.

**How it showed.** A collateral ledger was restored from an old backup, and then from a later one. A range from within the blocks that came back opened at the start of that gap, with 1,200 locked where there had been none.

**Cause.** A range that starts in a gap opens where the gap starts. That moved the date but not the totals, and this kind of gap has entries that stand.

**Fix.** Every opening before a gap goes through one check, which refuses the range if an entry of the gap is already in the totals.

**Cost.** Such a range is `not_recorded`. One that starts before the gap is served.

**Test.** `no_opening_is_dated_before_entries_that_a_later_backup_brought_back`.
