# The audit counted lapsed liens in the wait for top-ups

**Found by** the money search with power cuts, at seed 1778, as a `false_breach`.

**Cause.** After an outage, only a deep breach is liquidated until top-ups have had time to arrive. From version 4 that depth leaves out the lapsed claims
that no grace excuses. The audit still counted them all, so it took a rightful liquidation for a lapse's close that had gone too far.

**Fix.** The audit counts what the venue does.

**Test.** `the_histories_that_once_failed_pass`.
