# A lock just after a feed dies is used at the last price

**Found by.** It was a documented limit of 0.3.0. An independent test of lagging links found the opposite complaint, script `lag/lock-backs-nothing-between-timely-reports`.

**How it showed.** A lock within 2.5 s of a feed's last report backs new risk until the price is old. With reports every 8 s, an order on a later lock is refused for up to 5.5 s.

**Cause.** Until the next report, a dead feed and a slow one give the same blocks. So no rule fixes both.

**Fix.** From version 6 a lock waits for no report, which ends the second. The first stays, and now lasts until the price is old: 10 s by default.
The wait bought little. Units that are locked a second before the last report cost the same, and the supply cap bounds both.
From version 7 such units still back orders, but pay no debt until the next report, since a seizure cannot be undone.
At first any newer majority ended that wait, and an independent test showed that one report makes such a majority from old ones. Each lock now waits for a majority from after its own stamp.

**What failed on the way.** Making every lock wait for a later report was built, by setting `overdue_after` to zero. It ends the bug in the rules. But on a cluster with the bundled oracle, 40 of 40 traders
who locked, called `wait_for_credit` and placed an order were refused with `prices_stale`, for up to 0.41 s. Without the change none was. No read or event tells a client that a lock has been vouched for, so released
programs that follow the docs would meet that race. It was taken out.
Allowing the order, and withdrawing the lock's value if no report follows, [bankrupts honest newcomers](../../stale-collateral-prices.md).

**Test.** `a_lock_between_two_slow_reports_backs_new_risk`, and `tests/venue/unreported_units.rs`. `a_lock_just_after_a_feed_dies_backs_no_new_risk` is expected to fail, and `a_lock_on_a_dead_feed_backs_new_risk_only_until_the_price_is_old` shows the bound.
