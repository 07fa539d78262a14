# A top-up between timely reports held up a release

**Found by.** An independent test of lagging links.

**How it showed.** With reports every 8 s, a release of older collateral and an order on a top-up were refused for 5 s.

**Cause.** Any seizure for a release was refused in an asset with unreported units, even if older ones covered it.

**Fix.** A release of a stated amount goes ahead if the older units cover its seizure and the margin. The order still waits, since a late report looks like a dead feed.

**Cost.** None.

From version 6 [no lock waits for a report](lock-just-after-a-feed-dies.md) at all.

**Test.** `a_lock_between_two_slow_reports_backs_and_pays_at_once`.
