# `extend_all` failed for everybody once a retired ledger was switched off

**Found by:** the independent check of the clients, script `clients/extend-all-after-a-retirement`.

**How it showed:** It raised `Unreachable` and extended nothing, for an owner who had nothing on that ledger.

**Cause:** It took any ledger without a block for a silent one, and gave up before sending anything.

**Fix:** It goes by the ledger's `error`, and extends the liens on the ledgers that answer before it raises.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `test_liens_are_extended_on_every_ledger_that_answers`.
