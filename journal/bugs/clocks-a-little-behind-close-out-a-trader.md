# Wall clocks that came back a little behind closed out a solvent trader

**Found by** an independent tester of the core, script `clocks-behind-close-out-a-renewed-trader`.

**How it showed.** The venue's machines rebooted with their clocks 10 s behind, and one relay came back 40 s later. A trader with three days left on its lien was closed out.

**Cause.** The [rule for outages that nothing measured](clocks-back-credit-outlives-lien.md) gave up the wall clocks' estimate once they were 2 s behind. Every lien then counted as one that may have expired, which a grace excuses for only 30 s.

**Fix.** The estimate is given up only if they are over half a seizure window behind.

**Cost.** The error that an estimate can hide grows by half a window.

**What failed on the way.** Nothing.

**Test.** `a_new_leader_says_whether_it_could_measure_the_outage` in the replica crate.
