# A range hid what moved in a gap

**Found by:** the independent check of the history, script `history/range-statement-across-gap`.

**How it showed:** The period that held the gap closed with the cash from before it, and the difference showed in a later one. The collateral
statement did the same.

**Cause:** The ends of a range were written from the running total, unchecked, and a difference was dated where it showed.

**Fix:** Gaps have times. A range reads on to the next known figure, and the difference is dated at the end of its gap. A range that would end within
such a gap is refused with `not_recorded`, and one that starts there opens at the gap's start.

**Cost:** With gaps, the collateral statement reads its entries twice. A statement is refused while the venue is silent if nothing has shown the cash
since a gap.

**What failed on the way:** Nothing.

**Test:** `what_moved_in_a_gap_is_in_the_range_that_holds_the_gap` and `a_range_has_what_moved_in_a_gap_however_late_that_shows` in `history`.
