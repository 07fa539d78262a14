# The audit forgot a home release that was waiting

**Found by.** The simulator, seed 33228.

**How it showed.** The audit reported `uncovered_release` for a release that had been asked for 2.2 s earlier.

**Cause.** It took a link that had never been fresh for one that is not awaited, though the end of a hold awaits every open link. So it
forgot the request.

**Fix.** Such a link may be awaited. The audit also keeps an unanswered request for as long as any link is stale or any price is old.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** Seed 33228 in crates/checks/sim/tests/seeds.rs.
