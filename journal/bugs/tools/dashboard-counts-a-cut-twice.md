# The dashboard counted a payout's cut twice

**Found by.** The independent check of the dashboard in a browser, find 2.

**How it showed.** History showed a payout of -$4.00 and also a cut of -$2.87, and did not add up to Cash.

**Cause.** The payout's row included the cut, which has a row of its own.

**Fix.** It has only what was paid, as in the statement.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `test_a_payout_with_a_cut_shows_as_in_the_statement`.
