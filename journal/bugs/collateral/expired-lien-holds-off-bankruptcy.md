# A lien that was expiring held off a bankruptcy

**Found by.** An independent test of lagging links.

**How it showed.** On a fresh link, a mark fell by 30% as a spare lien expired. The position closed at the mark, the lien went home, and the fund lost $17,444.

**Cause.** Solvency counted every lapsed claim until it was proven expired.

**Fix.** Lapsed claims are [sealed](../../sealed-claims.md) once their lapse is served. They add nothing to solvency, even in a later grace.

**Cost.** See [the decision](../../sealed-claims.md#costs).

**Test.** `a_lien_that_is_about_to_expire_holds_off_no_bankruptcy`, `a_grace_does_not_make_it_count_again`, and the audit's `a_lien_that_is_about_to_expire_holds_off_a_bankruptcy`.
