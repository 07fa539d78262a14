# A lock just after a feed dies is used at the last price

**Found by.** It was a documented limit of 0.3.0. An independent test of lagging links found the opposite complaint, script `lag/lock-backs-nothing-between-timely-reports`.

**How it showed.** A lock within 2.5 s of a feed's last report backs new risk until the price is old. With reports every 8 s, an order on a later lock is refused for up to 5.5 s.

**Cause.** Until the next report, a dead feed and a slow one give the same blocks. So no rule fixes both. Backing comes first, and the second stays: reporters are asked for a price every 2 s.

**Fix.** None yet for the first.

**What failed on the way.** Making every lock wait for a later report was built, by setting `overdue_after` to zero. It ends the bug in the rules. But on a cluster with the bundled oracle, 40 of 40 traders
who locked, called `wait_for_credit` and placed an order were refused with `prices_stale`, for up to 0.41 s. Without the change none was. No read or event tells a client that a lock has been vouched for, so released
programs that follow the docs would meet that race. It was taken out.
Allowing the order, and withdrawing the lock's value if no report follows, [bankrupts honest newcomers](../stale-collateral-prices.md).

**Left to try.** The same rule, with a new query for units that await a report. A gateway could show those as still locking, which would make the released `wait_for_credit` wait.
Programs that go by the feed or by an account's credit would still need to retry. The bound would stay the supply cap, since units locked just before the last report back the same orders.

**Test.** `a_lock_just_after_a_feed_dies_backs_no_new_risk` and `a_lock_between_two_slow_reports_backs_new_risk` are expected to fail. `a_lock_on_a_dead_feed_backs_new_risk_only_if_no_report_was_overdue` shows the bound.
