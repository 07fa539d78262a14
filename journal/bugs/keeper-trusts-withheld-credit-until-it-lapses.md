# A keeper trusted withheld credit until it lapsed

Found by an independent test of the clients.

**How it showed.** The venue lost power and one ledger stayed down. The keeper left its budget on another ledger unused, and the position was closed when the grace ended.

**Cause.** The fix for needless top-ups after a power cut counted withheld credit with no time limit.

**Fix.** It counts for half of the shortest grace, from when the keeper first needs it. The age of the last echo cannot serve as the clock, since it includes the outage. So `--once` waits, if it has a link to top up over.

**Cost.** A link that is over 15 s late can cost a top-up that proves needless.

**Test.** `a_keeper_replaces_withheld_credit_that_does_not_come_back`.
