# A grace put half of an old loss on a newcomer

**Found by** an independent test of money on an aged deployment of 0.5.0.

**How it showed.** A ledger that held nothing was down, and the venue restarted in 3 s. FERRO fell 45% on a fresh link, which was a loss of $17,345. A trader who came 70 s later and won $40,000 gave $8,533 of it when that ledger returned.

**Cause.** No write-down began while any link had a grace, which is up to 15 minutes, and trading went on.

**Fix.** From version 7, a write-down waits only as long as a liquidation does, which is 30 s. After that a link in a grace is like any other dark link: its pool and its claims count in full.
The audit and the money search now report a deficit that waits longer.

**Cost.** A deposit or a debtor's top-up that waits on that link comes too late to prevent the write-down. The next settlement repays it.

**Test.** `the_rest_of_a_grace_leaves_no_loss_to_a_newcomer`.
