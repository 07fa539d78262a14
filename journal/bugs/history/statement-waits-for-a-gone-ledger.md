# Once a retired ledger was off, every collateral statement waited 3 s and seemed to be cut short

**Found by:** the Python tests on an aged cluster.

**How it showed:** Each statement took 3 s at each gateway. It then warned that it ended at the last block stored, although every other ledger's part was current. That warning
also hid the silence of any ledger that was not retired.

**Cause:** The statement treated a retired ledger as any other that is silent.

**Fix:** A retired ledger that the gateway has not heard lately is not waited for. If no other is missing, the header `tidewater-history-retired` names it, and both clients say
that the statement is current but for that ledger.

**Cost:** The notice stays for good, as does `tidewater-history-only`. A ledger that is [cut off with its relay](history-misses-a-gone-ledgers-end.md) looks just like one that is off, so
without them a statement that lacks a transfer could pass as whole.

**What failed on the way:** Nothing.

**Test:** `whatever_goes_on_without_a_retired_ledger_says_so` and `test_a_collateral_statement_names_the_retired_ledger_that_it_could_not_check`.
