# A restart counted seizures twice for the alert

**Found by:** the independent check of leads, script `leads/restart-doubles-seizures-for-the-alert`.

**How it showed:** 5.5% was seized, and the alert fired with 12%.

**Cause:** A restarted replica counted the blocks that it replayed, and Prometheus added those to what it had seen.

**Fix:** A replica counts only blocks that were stamped after it started.

**Cost:** A replica does not count what was seized while it was down. The alert takes the highest of the five.

**What failed on the way:** Nothing.

**Test:** `blocks_from_before_the_start_are_not_counted_again` in crates/runtime/replica/src/metrics/takings.rs.
