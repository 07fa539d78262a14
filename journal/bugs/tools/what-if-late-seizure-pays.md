# A what-if counted late seizures as having paid debt

**Found by.** The independent check of histories and the risk desk, script `history/what-if-late-seizure-pays`.

**How it showed.** Units that all came too late were said to pay $896.50.

**Cause.** The value was never taken back.

**Fix.** It is taken off the asset and the account.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_seizure_that_comes_too_late_pays_nothing_in_a_what_if`.
