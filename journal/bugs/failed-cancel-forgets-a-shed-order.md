# A cancel that fails makes a gateway forget the orders that it overtook

**Found by:** an independent test of a record of requests.

**How it showed:** A cancel timed out in a stall of 12 s, and ran when it was sent again. A shed order with 40 s to live then ran too.

**Cause:** The client's outbox moves shed orders into the cancel's own entry, and gives them back only if that cancel is shed.

**Still open:** They should go back whenever the cancel ends with no receipt. That has not been tried.

**Test:** `a_cancel_that_fails_leaves_a_shed_order_for_the_next_to_bar`, which is expected to fail.
