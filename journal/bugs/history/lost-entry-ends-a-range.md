# A lost entry could end a statement early

**Found by:** reading the statement's code while fixing restores.

**How it showed:** After a restore, a range left out standing fills that were stored after a lost entry with a later stamp.

**Cause:** Any entry past the end of the range ended it, undone or not.

**Fix:** Only an entry that stands opens or ends a range.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `a_lost_entry_after_a_range_does_not_end_it` in `history`.
