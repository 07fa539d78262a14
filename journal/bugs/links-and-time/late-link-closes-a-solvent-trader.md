# A solvent trader is closed out although its link is back within the grace

**Found by.** An independent reading of the pages, and [one run on real processes](../../contradictions.md).

**How it showed.** Every ledger stopped for longer than a lien had left. Its link was back after 8.7 s of a grace of 20 s, and the position had been closed.

**Cause.** A grace excuses a lien that may have expired for only 30 s, or a tenth of the seizure window.

**Fix.** [Overtime](../../overtime.md). A lien that has only expired is still there, so the grace excuses it. It remains for an outage that outlasts the overtime too: until the link answers,
the venue cannot tell a ledger that stopped from one that gave the collateral back.

**What failed on the way.** Excusing a lien that may have ended brought back [the bug](grace-outlives-lien.md) that had left $8,045 of bad debt.

**Test.** `a_ledger_that_stopped_for_longer_than_a_lien_may_return_at_any_time_in_the_grace`.
