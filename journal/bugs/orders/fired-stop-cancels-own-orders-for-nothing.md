# A fired stop cancelled its owner's orders and filled nothing

**Found by** an independent test of orders.

**How it showed.** Five bids were cancelled as `self_trade`.

**Cause.** Only new orders passed over their owner's.

**Fix.** From version 5 a fired order does too. If that uses up its steps, it tries again and cancels them.

**Cost.** Such a try takes up to twice the steps.

**Test.** `a_fired_stop_that_fills_nothing_leaves_its_owners_orders`, `its_owners_orders_never_keep_a_stop_from_the_makers_behind_them`.
