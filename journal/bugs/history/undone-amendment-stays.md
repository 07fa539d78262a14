# An amendment that a restore undid came back in the order's last report

**Found by:** the independent check of the history, script `history/undone-amendment-stays`.

**How it showed:** An order for 1 was reported as cancelled with a size of 5.

**Cause:** A restore kept the amended size, and the event of a cancel has none.

**Fix:** An order remembers the sizes that its first and its last amendment replaced, and a restore goes back to them. If the kept size was another,
the report has only what has filled, and is `partial`.

**Cost:** 48 bytes of memory for each order.

**What failed on the way:** Keeping every amendment has no bound, since they are free.

**Test:** `a_restore_takes_back_an_amendment` in `history`.
