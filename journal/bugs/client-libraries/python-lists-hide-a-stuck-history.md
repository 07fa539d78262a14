# Python gave a stuck history's lists as whole

**Found by:** the independent check of the edges.

**How it showed:** With its only gateway's history stuck, `history()` and `candles()` lacked acknowledged entries, and said nothing.

**Cause:** When no gateway had a current list, the client took the best and dropped its mark.

**Fix:** It still gives that list, as the docs promise for a silent ledger, and warns as it does for a statement.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `test_a_list_from_a_history_that_is_not_current_comes_with_a_warning`.
