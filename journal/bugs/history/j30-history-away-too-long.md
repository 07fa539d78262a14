# A history that is away for longer than the replicas keep summaries has a gap

**Found by:** the project's own review, J30 in the list of known faults.

**How it showed:** The history returns, and no replica has the blocks that follow its last. It names the gap, and statements have `not_recorded` lines for it.

**Cause:** Each replica keeps summaries up to a share of its disk, and then drops the oldest.

**Fix:** None is possible within a replica's disk. To keep every block for a reader that may never return, a replica must either store without bound or stop the ledger when its disk
is full. Histories have no keys, so the second would let any stranger stop a ledger. An alert comes first, and a second history covers the first one's absence.

**Cost:** None.

**What failed on the way:** No code was tried, for that reason.

**Test:** `a_history_catches_up_while_the_summaries_fit_and_is_then_told_of_its_gap` in `replica` tests the bound.

**A known limit.** The ledgers' own state loses nothing.

**Expected failure:** `a_history_catches_up_whole_however_long_it_was_away`.
