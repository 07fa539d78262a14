# `watch_orders` cancels orders twice if they ended in one block

**Found by:** an independent test of the clients.

**How it showed:** After `cancel_all_orders` and 13 s with no gateway, four of five orders were given as canceled again.

**Cause:** Orders that end in one block get successive microseconds, so they looked newer than the feed's last item.

**Fix:** An order that ended in that item's block counts as given.

**Cost:** None.

**Test:** `test_orders_that_ended_in_one_block_are_not_given_again_after_a_snapshot`.
