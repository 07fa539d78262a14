# A retired link held up every stop for 8 s after a change of leader

**Found by** an independent check of recorded requests, on an aged deployment of 0.5.0.

**How it showed.** A retired ledger still ran, and was lost together with the venue's leader. A due stop and a home release of a trader on another ledger ran after 8.1 s. If that ledger was not retired, they took 2.7 s.

**Cause.** A link is awaited for `stale_after` and three times its lag. The lag came from the upper bound, which a retirement puts past every height.

**Fix.** From version 7 it comes from the ledger's true bound, as its liens' ends do.

**What else was weighed.** Not awaiting a retired link at all. Its pool and its unconfirmed seizures would then count as lost at every change of leader, which cancels makers and liquidates sound accounts.

**Cost.** No record gives that lag, so the audit is sure of such a wait only for `stale_after`.

**Test.** `a_retired_link_is_awaited_no_longer_than_its_lag_requires`.
