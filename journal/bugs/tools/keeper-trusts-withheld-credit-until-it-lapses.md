# A keeper trusted withheld credit until it lapsed

Found by an independent test of the clients.

**How it showed.** The venue lost power and one ledger stayed down. The keeper left its budget on another ledger unused, and the position was closed when the grace ended.

**Cause.** The fix for needless top-ups after a power cut counted withheld credit with no time limit.

**Fix.** It counts until its link has been silent for a quarter of the seizure window, and then for half of the shortest grace. Neither clock does alone. The silence includes the outage, so after a long one a link that is a moment late would cause a top-up. The short wait alone was tried, and topped up a sound account with 14 minutes of grace left.

**Cost.** After a long outage, a link that is over 15 s late can cost a top-up that proves needless.

**Test.** `a_keeper_replaces_withheld_credit_that_does_not_come_back`.
