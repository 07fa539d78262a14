# Void orders keep takers from the makers behind them

**Found by.** The independent check of known faults, script `known/j26-void-orders-block-takers`.

**How it showed.** After 500,000 cancels at the best price, takers got `market_busy` for a second. The refusal may be retried, and nothing
is lost.

**Cause.** A void order stays in its level until it is removed, and a taker removes at most 1,000.

**Fix.** Not fixed.

**Cost.** None.

**What failed on the way.** Passing over void orders without removing them was built, and passed the test. But with 300,000 of them each taker read them
all, which took 5 ms, or a whole block, and is charged to nobody. A bid also rested above void offers, so the book that clients see was crossed. A lower
limit on one account's orders is avoided with more keys. A queue for each account in each level could be skipped whole, but changes the stored book and the
cost of every match, and was not built.

**Test.** `void_orders_do_not_keep_a_taker_from_the_makers_behind_them`, which is expected to fail.
