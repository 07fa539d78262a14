# A refused order cancelled its owner's

**Found by.** The independent check of clients, script `clients/exit-1-after-a-change`.

**How it showed.** An IOC order whose only match was the trader's own got `no_liquidity`, and that order was gone. A post-only order could
do the same with `would_cross`.

**Cause.** The venue cancelled a self-trade before it knew that nothing would fill.

**Fix.** An order that a trader sends passes over its account's own, and cancels them only when it fills or rests. A stop that has fired is
never refused, and cancels them at once.

**Cost.** An order with 1,000 of its own in its way is refused as `past_limit`, where retries once cleared them.

**What failed on the way.** The command line first read the open orders before each order, and [guessed](../client-libraries/slow-read-hides-own-cancel.md) from
them. That helped no other client, and is gone. Accepting the order with nothing filled would have given programs a result that they have
never seen.

**Test.** `an_order_that_is_refused_leaves_its_accounts_resting_order_open`, `the_book_trades_exactly_as_a_naive_matcher_does`,
`a_refused_order_that_met_its_owners_has_changed_nothing`.
