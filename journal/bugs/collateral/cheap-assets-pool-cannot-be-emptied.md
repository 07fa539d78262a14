# The pool of a cheap asset could not be emptied

**Found by:** an independent test of retirements, script `changes/retirement-never-finishes-for-a-cheap-asset`.

**How it showed:** At $0.05, 0.000006 FERRO stayed in the pool, and `doctor` reported `retirement_unfinished` for good.

**Cause:** A draw names whole micro-dollars, and the last one bought more than was left.

**Fix:** From version 5 (`RetirementsEnd`), a draw that exceeds the pool by under a micro-dollar takes the whole pool.

**Cost:** None. As with any payout, the fund's charge is rounded down, so it can be zero.

**Test:** `a_draw_takes_the_last_units_of_a_cheap_asset_from_version_5` in the audit's `membership.rs`.
