# A slow read hid that a refused order had cancelled its owner's

**Found by.** The independent attempt to break these fixes, script `slow-read-hides-own-cancel`.

**How it showed.** With the venue 200 ms away, such an order got `margin_short` and exit status 1.

**Cause.** The read before it had 1 s, and without it only `no_liquidity` was doubted.

**Fix.** The read has 3 s of the deadline, and without it any refusal by the venue gives status 4.

**Cost.** After an outage of 3 s, a refused order exits with 4 even if it changed nothing.

**What failed on the way.** Nothing.

**Test.** `an_order_that_could_not_look_first_does_not_say_that_nothing_changed`.
