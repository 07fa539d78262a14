# A cancel that failed made a gateway forget the orders that it overtook

**Found by:** an independent test of a record of requests.

**How it showed:** A cancel timed out in a stall of 12 s, and ran when it was sent again. A shed order with 40 s to live then ran too.

**Cause:** The client's outbox moved shed orders into the cancel's own entry, and gave them back only if that cancel was shed.

**Fix:** They go back to their places whenever the cancel ends with no receipt.

**Cost:** None.

**Test:** `a_cancel_that_fails_leaves_a_shed_order_for_the_next_to_bar`.
