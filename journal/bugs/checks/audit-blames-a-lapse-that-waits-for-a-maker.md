# The audit blamed a lapse that rightly waited for a maker

**Found by.** The independent attempt to break the money fixes, script `audit-blames-a-lapse-that-waits-for-a-maker`. No release had it.

**How it showed.** A trader's only lien lapsed just after the best bid's link had gone stale. Its position was closed 3.5 s later, and the audit reported `unbacked_position`.

**Cause.** Every forced close [waits for such a maker](../links-and-time/sick-collateral-leader-wipes-the-book.md). The audit allowed that for a breach, and not for a lapse.

**Fix.** It allows it for both.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_lapse_may_wait_for_a_maker_whose_link_has_just_gone_stale`.
