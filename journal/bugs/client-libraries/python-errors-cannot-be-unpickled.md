# A Python error could not leave a process pool

**Found by:** a lead of the independent check of the clients, reproduced in a test.

**How it showed:** Unpickling `Refused` or `OutcomeUnknown` raised `TypeError`, which lost the signed command.

**Cause:** Their constructors do not take their `args`.

**Fix:** They are rebuilt from their fields.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `test_an_error_crosses_a_process_pool_whole`.
