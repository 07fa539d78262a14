# In a converted history, a gap counts from the last entry before it

**Found by:** a lead of the independent check of the fixes to clients and the history.

**How it showed:** A statement for a range that ended shortly before a gap is refused with `not_recorded`, though all its blocks are stored.

**Cause:** Earlier formats stored the block numbers of a gap, but not the time at which it began.

**Fix:** None is possible. Blocks with no entry left nothing in the file, so two histories whose gaps began at different times can have the same file. The
replicas have dropped those blocks, which are older than the gap's. Any later guess would state a range in which something may have moved, and a refusal is safe.

**Test:** `a_converted_history_counts_a_gap_from_the_last_entry_before_it` in `history` tests the bound of this known limit.

**Expected failure:** `a_converted_history_serves_a_range_that_ends_before_its_gap`.
