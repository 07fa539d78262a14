# A collateral statement opened wrongly after a gap

**Found by:** the independent check of the fixes to clients and the history, script `collateral-range-wrong-after-a-gap`.

**How it showed:** A lock in a gap was missing from a later opening, if its ledger was silent or a second gap followed.

**Cause:** Only the holdings show locked units. Without them nothing was checked, and with two gaps the difference was put at the second.

**Fix:** Such a range is refused with `not_recorded`, or opens where the first gap starts.

**Cost:** While a ledger with a gap is silent, its owners get only the statement with no range, which warns of both.

**What failed on the way:** Nothing.

**Test:** `no_range_opens_with_a_figure_that_a_gap_may_have_changed` in `history`.
