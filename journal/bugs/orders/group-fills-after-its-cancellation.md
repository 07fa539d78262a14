# A group's order filled after the group was cancelled

**Found by** an independent test of commands that halt the venue.

**How it showed.** Protection tripped in one market, and an order of the group then took in another.

**Cause.** Only makers were contested, and a taker was checked once, before it might be contested.

**Fix.** From version 5 a taker in a protected group fills only while its market is alone, and is checked at each fill. The audit checks it too.

**Cost.** The rest of that market's round does not run beside other markets. This was not timed.

**Test.** `a_groups_taker_does_not_fill_once_another_market_has_tripped_it`.
