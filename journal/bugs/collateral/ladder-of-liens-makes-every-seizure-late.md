# A ladder of liens made every seizure late

**Found by.** An independent test of lagging links.

**How it showed.** A trader with 51 liens and its own relay had 20 seizures in a row come late. No price moved, and the fund lost about $4,470.

**Cause.** Seizures took the earliest expiry, however near it was, and a claim's last seizure did not stand in for one on a fresh link.

**Fix.** Lapsed claims are [sealed](../../sealed-claims.md) once their lapse is served. They pay after the others, latest expiry first. A claim that lapses first pays for whatever is unconfirmed on sealed ones.

**Cost.** See [the decision](../../sealed-claims.md#costs).

**Test.** `a_ladder_of_lapsed_liens_makes_no_seizure_of_a_new_debt_late`, `the_last_of_the_sealed_liens_to_expire_pays_for_collateral_that_has_fallen`, `no_lag_leaves_bad_debt_at_the_default_window`.
