# Python raised for a gap outside the range that it asked for

**Found by:** an independent check after the lists were written. Its script was lost, so the case was rebuilt from its name.

**How it showed:** A statement of a range raised `HistoryIncomplete` for any gap in the whole history.

**Cause:** The client asked for the gaps without the range.

**Fix:** It passes the range, and the gateway lists only the gaps that meet it.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `test_a_statement_asks_only_for_the_gaps_in_its_range`.
