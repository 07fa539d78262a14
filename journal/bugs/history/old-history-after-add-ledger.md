# A released history was called damaged once a ledger had been added

**Found by:** the independent check of operators, script `operators/old_history_after_add_ledger`.

**How it showed:** The gateway refused to start, and advised replacing a sound file.

**Cause:** The conversion read a position for every ledger in the deployment file.

**Fix:** It reads only the founders'.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `a_history_of_format_1_opens_once_a_ledger_has_been_added` in `history`.
