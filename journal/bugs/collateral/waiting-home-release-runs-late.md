# A home release that waited ran long after its deadline

**Found by.** The independent check of the core, script `queued-home-release-runs-late`.

**How it showed.** The venue and the lien's ledger stopped just after a change of leader. A release that was good for 5 s ran after 32 s.

**Cause.** The bound passed the deadline during the stop, and fell back with the next echo. The venue looked only in the block that ran the
release.

**Fix.** Whenever a bound falls, the waiting releases whose deadlines it had passed are refused.

**Cost.** Such a block reads all that wait, up to 10,000.

**What failed on the way.** Nothing.

**Test.** `a_waiting_home_release_stays_late_when_its_stalled_ledger_comes_back`.
