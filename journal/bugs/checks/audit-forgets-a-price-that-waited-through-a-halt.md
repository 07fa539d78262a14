# The audit forgot a price that waited through a halt

**Found by** the simulator, seed 4202049 at `80a5ce8d`.

**How it showed.** The audit reported `bad_price`: a mark was "not the median of recent reports". The venue was right.

**Cause.** The venue had accepted that price while it was closed, and it [waited for other old prices](../../old-prices.md). Its market was halted and reopened meanwhile. The audit kept the medians that it had seen through the halt, but dropped them at the reopening.

**Fix.** It keeps them until the price is back.

**Test.** `a_price_that_waited_through_a_halt_comes_into_force_after_the_reopening`.
