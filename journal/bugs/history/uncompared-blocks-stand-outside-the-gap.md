# A history that was away through a restore kept a lost entry, unmarked

**Found by:** the work on [restore-with-survivors-splits-history](../restores/restore-with-survivors-splits-history.md).

**How it showed:** The history had stored a block that only the lost replicas had. When it came back, the ledger had dropped its own block of that number. The
lost entry was not marked `undone`, and the gap began after it.

**Cause:** Blocks that could not be compared were taken to be the same.

**Fix:** Unless some block matches, the gap takes in the last 4,096 that the restore kept by number. Their entries stay, since nearly all are true, and a statement
takes back what a lost one moved on its `not_recorded` line. Records that start at a backup's snapshot make no gap, because its blocks had committed.

**Cost:** Such a gap can be up to 4,096 blocks longer than it need be.

**What failed on the way:** Marking those entries `undone` would call true fills lost.

**Test:** `a_lost_block_that_could_not_be_compared_is_undone_or_in_a_gap`, `a_gap_takes_in_only_the_kept_blocks_that_may_differ_and_could_not_be_compared` and
`a_statement_takes_back_a_lost_entry_that_stands_in_a_gap` in `history`.
