# A refused order cancelled its owner's, and exited with 1

**Found by.** The independent check of clients, script `clients/exit-1-after-a-change`.

**How it showed.** An IOC order whose only match was the trader's own got `no_liquidity`, and that order was gone.

**Cause.** The venue cancels a self-trade before it knows that nothing will fill, and its refusal does not say so.

**Fix.** `order` and `amend` read the open orders first. After a refusal they exit with 4 if any that faced the order has gone.

**Cost.** One more read before each order, for at most 3 s. An order of the same account that is placed between that read and the command is
not seen.

**What failed on the way.** Nothing.

**Test.** `a_refused_order_that_cancelled_its_owners_does_not_say_that_nothing_changed`.

**Still open.** Other clients get a plain refusal until the rule of the venue changes.
`an_order_that_is_refused_leaves_its_accounts_resting_order_open` in `venue` is expected to fail.
