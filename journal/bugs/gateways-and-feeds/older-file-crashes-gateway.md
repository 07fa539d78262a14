# A query ended a gateway that had an older deployment file

**Found by:** the independent check of the history, script `history/older-file-crashes-gateway`.

**How it showed:** A gateway that had stored entries of an added ledger was started with the founding file. Reading an account's history
then aborted it.

**Cause:** The history loaded progress only for the file's ledgers, and indexed that list by each row's ledger.

**Fix:** A history that covers more ledgers than the file does not open, and the error names `operator refresh`.

**Cost:** Such a gateway does not start until it has the refreshed file.

**What failed on the way:** Nothing.

**Test:** `a_history_does_not_open_with_a_file_that_lacks_one_of_its_ledgers` in `history`.
