# Sweeping orders stalled cancels and prices

**Found by.** The project's own overload simulations, as listed by the independent review of the journal.

**How it showed.** Orders that suddenly met ten makers each made blocks eleven times as long as the leader had planned.

**Cause.** Every order was assured ten makers, outside any limit for the block.

**Fix.** Once an account's orders have met 1,000 such makers in a block, each is assured one. The same holds for every account that has met
any once the block has met 4,000, and for all from 8,000. So however many accounts take part, a block meets at most 12,000 makers more than
the leader planned for.

**Cost.** In such a block, an order can stop with `match_limit` after one maker. A quiet trader's order is the last to be limited.

**What failed on the way.** The limit for one account came first, and many accounts together got round it.

**Test.** `one_account_cannot_make_each_order_of_a_block_meet_ten_makers` and `nor_can_many_accounts`.
