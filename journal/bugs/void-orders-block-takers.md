# Void orders keep takers from the makers behind them

**Found by.** The independent check of known faults, script `known/j26-void-orders-block-takers`.

**How it showed.** After 500,000 cancels at the best price, takers got `market_busy` for a second. The refusal may be retried, and nothing
is lost.

**Cause.** A void order stays in its level until it is removed, and a taker removes at most 1,000.

**Fix.** Not fixed.

**Cost.** None.

**What failed on the way.** Three designs were dropped on paper. Passing over void orders still reads each one, for every taker. A lower
limit on one account's orders is avoided with more keys. A queue for each account in each level could be skipped whole, but changes the
stored book and the cost of every match.

**Test.** `void_orders_do_not_keep_a_taker_from_the_makers_behind_them`, which is expected to fail.
