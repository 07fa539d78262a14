# A slow read hid that a refused order had cancelled its owner's

**Found by.** The independent attempt to break these fixes, script `slow-read-hides-own-cancel`.

**How it showed.** With the venue 200 ms away, such an order got `margin_short` and exit status 1.

**Cause.** The read before it had 1 s, and without it only `no_liquidity` was doubted.

**Fix.** A refused order [now cancels nothing of its owner's](../orders/refused-order-cancels-own.md), so the read is gone.

**Cost.** None.

**What failed on the way.** Giving the read 3 s, and exit status 4 to any refusal without it, also doubted refusals that had changed nothing.

**Test.** `an_order_that_is_refused_leaves_its_accounts_resting_order_open`.
