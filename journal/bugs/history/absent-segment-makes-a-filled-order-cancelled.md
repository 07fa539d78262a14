# A filled order read as cancelled once its segment was absent

**Found by** an independent test of the history.

**How it showed.** Its client id gave an older, cancelled order, which was not `partial`.

**Cause.** An order found in memory was taken to be the newest.

**Fix.** Only an open one is.

**Cost.** Unfilled orders that are older than an absent segment are `partial` when asked for by client id.

**Test.** `an_order_is_partial_if_an_absent_segment_may_have_a_newer_one_with_its_client_id` in `crates/access/history/tests/history`.
