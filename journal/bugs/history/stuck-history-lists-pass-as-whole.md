# A history that was stuck served its lists as whole

**Found by:** an independent tester of the edges, script `stuck-history-lists-pass-as-whole`.

**How it showed:** With the history's disk full, lists of entries, candles and receipts lacked acknowledged items, and were not marked. Python took them
although its second gateway was current.

**Cause:** The mark said only whether the gateway heard every ledger, and not whether the history had stored what it heard.

**Fix:** The lists are also marked `tidewater-history-only` unless the history of every ledger is `current`.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `a_history_that_cannot_store_says_why_and_a_damaged_one_gives_no_statement` in `tidewater`.
