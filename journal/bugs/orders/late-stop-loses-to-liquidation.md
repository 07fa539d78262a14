# A stop that a dispute had held up lost to liquidation if others filled the budget

**Found by:** reading [an earlier fix](../links-and-time/liquidation-in-a-disputed-outage.md). No release had it.

**How it showed:** In blocks with room for one stop, the second trader was liquidated.

**Cause:** Stops went first only in the dispute's last block, within its budget, and not at all if that block was paused.

**Fix:** Until no stop is due any more, an account has its own due stops fired just before each turn at liquidation. Holding all liquidation until then was rejected, since anyone could prolong that with more stops.

An independent test of the core found the same bug, in 0.3.0 too, when a link is awaited after an election. The rule now follows both kinds of wait.

**Cost:** Up to 64 tries for each such turn, which may overdraw the budget once in a block.

**Test:** `a_stop_that_waited_for_the_clocks_fires_first_although_others_fill_the_budget`, `a_stop_that_an_awaited_link_held_up_fires_before_liquidation`.
