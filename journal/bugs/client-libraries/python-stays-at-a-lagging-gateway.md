# Python stayed at a gateway where every order expired

Found by an independent test of failovers.

**How it showed.** With 1.6 s each way to the first gateway, every order was refused as `deadline_passed`, and the second was never used.

**Cause.** Each answer came within an attempt's 5 s, so nothing counted as a failure.

**Fix.** The client leaves a gateway if its reads use up a command's life, or if a command expires there that had, or took, over a third of it.

**Cost.** The order that shows the lag is still refused.

**Test.** `test_a_gateway_that_is_too_slow_for_an_order_is_left`.
