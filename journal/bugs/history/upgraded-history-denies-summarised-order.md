# A converted history denied an order that traded in summarised blocks

**Found by:** the independent check of the fixes to clients and the history, script `upgraded-history-denies-summarised-order`.

**How it showed:** Its fill was listed, its id gave a 404, and nothing named the blocks as summarised.

**Cause:** The conversion did not file the fills that no report counted.

**Fix:** It does, and names their blocks as summarised.

**Cost:** The conversion holds those fills in memory.

**What failed on the way:** Nothing.

**Test:** `an_order_that_format_2_saw_only_in_summaries_is_found_by_its_fills` in `history`.
