# A trader kept a lien a second from expiry, and was never bankrupt

**Found by.** An independent test of lagging links.

**How it showed.** A trader who was long and short under two keys extended a lapsed lien to 1 s again and again, and stopped at a crash. It gained $17,884 from the fund.

**Cause.** Such a lien counted toward solvency, though no seizure could reach it.

**Fix.** Lapsed claims are [sealed](../../sealed-claims.md) once their lapse is served. A lock or an extension that is still lapsed when it is proven is sealed at once. Short extensions stay allowed: they now gain nothing, and refusing them would not stop a lock that a slow link delivers lapsed.

**Cost.** See [the decision](../../sealed-claims.md#costs).

**Test.** `short_extensions_do_not_make_a_lapsed_lien_count_again`, `a_lock_that_has_lapsed_when_it_arrives_holds_off_no_bankruptcy`.
