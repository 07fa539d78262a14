# A drill counted an outage's unsent orders against its traffic

**Found by** CI, when `long-sleep` missed `traffic`. It then failed in one run of three.

**How it showed.** In 0.5.0 about 4,400 operations ended as `deadline_passed`, which the drill leaves out as far as the venue's outage explains them. Now about 4,000 end as `unreachable`.

**Cause,** from those counts. A client [reads the timeline](../../timelines.md) before it signs, so an order that is due while the venue sleeps can expire unsent.

**Fix.** Both outcomes count toward the same allowance, which is still at most the orders that were due in the outage.

**Test.** `expired_orders_are_left_out_only_as_far_as_a_long_outage_explains_them`.
