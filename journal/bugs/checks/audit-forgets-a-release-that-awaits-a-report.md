# The audit forgot a release that waited for a report

**Found by.** Simulator seed 5957 at c23fb69b.

**How it showed.** The audit reported `seized_too_much`: a seizure of $7.85 for a release that allowed nothing.

**Cause.** From version 7, a release that was asked on the lien's own ledger waits while new units await their report, and so do those behind it.
The audit knew only of waits for links and old prices, so it dropped the request. The release ran in the block that next reported an asset which its owner had locked.

**Fix.** The audit keeps the waiting requests while any of their owners may have unreported units. Each still has its amount, its limit and its deadline.

**Cost.** None. An audit that starts from a saved state while such a request waits does not know of it.

**Test.** The seed is in `ONCE_FAILED`.
