# `plan-repair` drew up a repair that only one party could run

**Found by:** a reading of the code, and then shown on real processes.

**How it showed:** The venue had run its halves on two links, and started one again with new cards, which rotated the other. Planned with those cards and the
peer's unused ones, the other repair got its old epoch. The peer ran its half, the venue refused its own, and the link stayed stale.

**Cause:** The plan took the keys in force for those of the half that had run. It also checked new keys only against their owner's end of the link.

**Fix:** A half counts as waiting only if its end has not been rotated since. Keys must be new at both ends, so the plan asks for the peer's new cards before anything runs.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `a_link_that_was_rotated_since_the_venues_half_is_planned_anew` in `tidewater`.
