# Void orders keep takers from the makers behind them (partly fixed)

**Found by.** The independent check of known faults, script `known/j26-void-orders-block-takers`.

**How it showed.** After 500,000 cancels at the best price, takers got `market_busy` for a second. The refusal may be retried, and nothing
is lost.

**Cause.** A void order stayed in its level until it was removed, and a taker removes at most 1,000.

**First fix.** With each maker that it removed, a taker took up to 127 void orders behind it out of the level, and marked each in its account. So it got past 128,000 at one price.
That did nothing for many prices, cancelled groups or expiries.

**Second fix.** The book itself notes which orders have left it, as a bit for each id, and the owner is not told. Orders of one command share a word and an owner, so a run of them
leaves without any being read. The limit is now on work and not on orders, and covers later prices, groups and expiries. One taker gets past 1.5 million orders that were placed
in batches, 128,000 that were placed singly, 64,000 of a group or that have expired, or 16,000 prices. Each leaves the book once, and the book is never crossed.

**Cost.** A level's size can leave out a void order whose `order` event has yet to come. The audit and the tests' model of feeds had to learn that groups and expiries do this too.

**Still open.** More than that still turns a taker away. With no limit, ten million would stop the whole venue for most of a second.
That is a limit, and not only of this layout. Feeds announce each price that empties, and a fill behind it must not show first, so a taker's work grows with the void prices in its way, and one command can void any number.
A block must either be unbounded, which anyone could then use to hold up liquidation, or turn the taker away. The refusal is true and may be retried, and each try clears its share.
`a_taker_gets_past_void_orders_at_any_number_of_prices` is expected to fail.

**The stall beside it.** When 30 accounts cancelled 100,000 orders each, one block took 0.29 s, against 0.03 in version 3. Two steps took time in proportion to an account's orders,
and accounts that take turns reach them in the same block. The first write after a cut copied the account's two indexes, 4 MB in all. And an account that was down to an eighth of its room moved
all its orders at once. Now a cut's copy has no indexes, and room is given back a page at a time. `cargo bench -p tidewater-venue -- mass-cancel 0.1` times it.
The copies were the larger cause: their block took 12 to 22 ms in memory that the process had used before, and about 0.33 s in three other runs, probably in memory that the host had yet to supply.
Sharing the indexes in pages of 4 KB (`1535e6c3`) also ended that, but made placing and removing such an account's orders a fifth to four fifths slower.

Side by side, the benchmark's slowest block went from 349 ms to 7. In one run of each script on a busy machine, 3 million cancels kept a quiet trader's order waiting for 87 ms, and 500,000 turned no taker away.
The slowest block of the first was still up to 0.14 s, counting the placing of the orders. That was not traced.

**What failed on the way.** Passing over void orders without removing them was built, and passed the test. But with 300,000 of them each taker read them
all, which took 5 ms, or a whole block, and is charged to nobody. A bid also rested above void offers, so the book that clients see was crossed. A lower
limit on one account's orders is avoided with more keys. A queue for each account in each level could be skipped whole, but does nothing against many prices
or many accounts, and was not built.

**Test.** `void_orders_do_not_keep_a_taker_from_the_makers_behind_them`, `void_orders_that_have_left_the_book_are_still_removed_and_disturb_no_open_one`.
`a_taker_gets_past_the_void_orders_of_several_full_accounts`, `a_taker_gets_past_void_orders_at_thousands_of_prices`, `a_large_cancelled_group_keeps_no_taker_from_the_makers_behind_it`,
`nor_do_thousands_of_orders_that_expire_together`.
