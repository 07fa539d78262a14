# A solvent trader is closed out although its link is back within the grace

**Found by.** An independent reading of the pages, and [one run on real processes](../contradictions.md).

**How it showed.** Every ledger stopped for longer than a lien had left. Its link was back after 8.7 s of a grace of 20 s, and the position had been closed.

**Cause.** A grace excuses a lien that may have expired for only 30 s, or a tenth of the seizure window.

**Why it stays.** Until the link answers, the venue gets the same blocks whether that ledger stopped too, or ran on and gave the collateral back. So a rule that keeps this position also keeps one with nothing behind it.
Margin must be backed, so the position is closed, at no fee.

**What failed.** Excusing such a lien until its link answers or its grace ends was built. It kept the trader, and brought back [the bug](grace-outlives-lien.md) that had left $8,045 of bad debt. Five tests of expired liens failed.

**Test.** `a_ledger_that_stopped_for_longer_than_a_lien_may_return_at_any_time_in_the_grace` is expected to fail.
