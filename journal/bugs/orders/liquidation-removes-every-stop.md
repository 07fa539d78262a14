# A partial liquidation removed every stop

**Found by:** trying situations from other projects' bug reports.

**How it showed:** Selling a fifth of an ETH position cured a breach, and voided the stops on the rest and on SOL. SOL then fell through its stop, with a bid waiting.

**Cause:** Liquidation cancelled all orders, although reduce-only stops hold no margin.

**Fix:** From version 6 it [leaves them](../../stops-and-liquidation.md), as a dead-man's switch does.

**Test:** `a_partial_liquidation_spares_stops_and_legs_and_cancels_other_orders`, and the audit's `a_liquidation_that_cancels_a_stop`.
