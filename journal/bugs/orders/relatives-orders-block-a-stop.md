# A relative's orders blocked a stop-loss, and delayed everyone's stops

**Found by:** a stress test. It came with [the fix for agents](agent-cancels-a-relatives-order.md).

**How it showed:** Behind 1,100 bids of a sibling sub-account, a bracket's leg filled nothing, and its owner was liquidated. With 200 such legs in one market, 2,000 other traders' stops in another took 5 s, and not 0.24 s.

**Cause:** Each try spent a step on each of those bids, and began again at the best one. It was repeated every 100 ms.

**Fix:** From version 6 [the book remembers where a family's orders end](../../stops-and-liquidation.md#getting-past-relatives), so a try that finds nothing behind them costs three steps.

**Test:** `a_fired_order_fills_past_any_number_of_a_relatives_orders`, `tries_that_find_only_relatives_orders_are_cheap`, `strangers_among_a_familys_orders_keep_their_priority`.
