# A short pool's call paid a debt with unreported units

**Found by.** An independent test of money under version 4.

**How it showed.** A debtor locked FERRO just after its feed died, and a friend's refused payout had it seized at $100. The debtor's SALT went free, and the fund lost about $19,600.

**Cause.** The limit on units that no report vouches for applied only once the price was in doubt.

**Fix.** `add_to_plan`, which plans every seizure, now limits them as soon as they are locked. The limit is a running total over the plan, and is zero for a call.

**Cost.** A call may leave a pool short until the next report.

From version 6 [no lock waits for a report](lock-just-after-a-feed-dies.md), so such units pay like any others.

**Test.** The audit's `a_short_pool_calls_in_unreported_units`.
