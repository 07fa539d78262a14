# A Python statement came from a cut-off gateway, with no sign

**Found by:** an independent tester of this round's fixes, with `python-statement-stays-with-cut-off-gateway`.

**How it showed:** It closed with cash of -4.5 where it was -98.9595, though the second gateway was well.

**Cause:** Lists read the header that marks stored data, and statements did not.

**Fix:** A marked statement is put aside for another gateway's whole one. If there is none, it comes from the history that goes furthest,
with a warning.

**Cost:** With several gateways and a ledger down, a statement takes 3 s for each, and once more.

**What failed on the way:** Nothing.

**Test:** `test_a_statement_comes_from_the_gateway_that_has_heard_the_most`.
