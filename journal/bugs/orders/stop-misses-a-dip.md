# A stop missed a short dip

**Found by.** The independent check of known faults, script `known/j41-stop-misses-a-dip`.

**How it showed.** The mark passed 30,000 stops for one `pace`, and half of them never fired.

**Cause.** A stop was judged by the mark at its turn. Waiting for links after a change of leader would have made that commoner.

**Fix.** When the mark turns back while turns are still to come, the market remembers the level, and which orders were there. A pass
queues their accounts, which take turns as before.

**Cost.** A stop can now fill after the mark has recovered. A turn looks past at most 64 of an account's other orders, and a market
remembers at most 64 levels each way.

**What failed on the way.** At first such a stop's slippage counted from the recovered mark, so most of the script's stops fired and
could not fill. Its first try now counts from its level.

**Test.** `every_stop_that_a_short_dip_reached_fires_and_no_other` and
`a_stop_whose_turn_comes_after_the_dip_may_slip_from_its_level`.
