# A large cancelled group keeps takers from the makers behind it

**Found by** a newcomer who timed `cancel_group`.

**How it shows.** With a taker every 10 ms just after the cancel, 11 of 30 got `market_busy` behind 20,000 cancelled bids, 1 of 30 behind 2,000, and none behind 200.
By the code, orders that expire together do the same. No cancelled order fills.

**Cause.** After `cancel_all`, a taker drops a whole run of one account's orders in a step. The book does not know an order's group or expiry, so a taker must read each of these, and it has 1,000 steps.

**Fix.** The [second fix for void orders](void-orders-block-takers.md) covers groups and expiries, up to about 64,000 orders.

**Test.** `a_large_cancelled_group_keeps_no_taker_from_the_makers_behind_it`.
