# A switch that was set after an outage fired for it

**Found by:** an independent test of the core.

**How it showed:** A switch of an hour was set while reporters disputed a power cut, and fired 3 s later.

**Cause:** Missed time counted against every switch, whenever it was set.

**Fix:** It counts only against those that are unchanged since the outage.

**Cost:** Their list is part of the state until the outage is timed and every link has answered.

**Test:** `a_switch_that_is_set_after_an_outage_does_not_count_it`.
