# `amend` could not move a held market order

**Found by** an independent test of orders.

**How it showed.** It was refused, though the manual says that its price is the new trigger.

**Cause.** The code followed [an earlier decision](../../stops-and-amendments.md) that the manual contradicts.

**Fix.** From version 5 it does what the manual says.

**Cost.** A program that passes an arbitrary price to resize a stop now moves it, where it was refused.

**Test.** `amend_moves_the_trigger_of_a_held_market_order`.
