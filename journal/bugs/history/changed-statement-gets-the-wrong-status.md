# A changed statement got the wrong status

**Found by:** an independent test of proven reads.

**How it showed:** A statement with a byte lost gave status 2, and a gateway's forged state 1, where 3 is promised.

**Cause:** Only a saved statement that could be decoded was judged as forged.

**Fix:** A file that begins as a statement, and evidence with a bad signature or root, are `not_genuine`.

**Cost:** None.

**Test:** `a_forged_state_and_a_statement_that_is_cut_short_are_not_genuine`.
