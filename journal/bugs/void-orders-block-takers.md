# Void orders keep takers from the makers behind them (partly fixed)

**Found by.** The independent check of known faults, script `known/j26-void-orders-block-takers`.

**How it showed.** After 500,000 cancels at the best price, takers got `market_busy` for a second. The refusal may be retried, and nothing
is lost.

**Cause.** A void order stayed in its level until it was removed, and a taker removes at most 1,000.

**Fix.** With each maker that it removes, a taker takes up to 127 void orders behind it out of the level. Those are removed and announced in the background, as before.
So one taker gets past 128,000 at one price, and the fourth gets past 500,000. Each leaves the book once, and the book is never crossed.

**Cost.** A taker that meets that many takes 7 to 20 ms, where it took under 1. A level's size can leave out a void order whose `order` event has yet to come.

**Still open.** More than that, or void orders at over 1,000 prices, still turn a taker away. With no limit, a few million would stop the whole venue for most of a second.

**What failed on the way.** Passing over void orders without removing them was built, and passed the test. But with 300,000 of them each taker read them
all, which took 5 ms, or a whole block, and is charged to nobody. A bid also rested above void offers, so the book that clients see was crossed. A lower
limit on one account's orders is avoided with more keys. A queue for each account in each level could be skipped whole, but does nothing against many prices
or many accounts, and was not built.

**Test.** `void_orders_do_not_keep_a_taker_from_the_makers_behind_them`, `void_orders_that_have_left_the_book_are_still_removed_and_disturb_no_open_one`.
`no_number_of_void_orders_keeps_a_taker_from_the_makers_behind_them` is expected to fail.
