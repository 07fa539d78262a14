# `create_order` overstated what rested of a reduce-only order

**Found by:** the independent check of the clients, script `clients/small-wrong-answers`.

**How it showed:** `remaining` was 1, and 0.05 rested.

**Cause:** The result repeated the size that was sent.

**Fix:** The amount is what filled plus what the venue says is open.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `test_a_reduce_only_order_is_reported_as_the_venue_cut_it`.
