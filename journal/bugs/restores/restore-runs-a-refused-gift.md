# A gift to the pool that lost blocks had refused ran after a restore

**Found by.** An independent test of the fixes to restores, by reading.

**How it showed.** A `fund_pool` was refused for lack of funds. After a restore and a quick repair, the same signed command ran.

**Cause.** The [bar on old commands](restore-runs-a-refused-command.md) covered only transfers, though a gift is as final.

**Fix.** It covers both.

**Cost.** With the default deadline, the pool cannot be funded for 40 s after its ledger is restored.

**Test.** `a_gift_to_the_pool_that_lost_blocks_refused_never_runs`.
