# A late echo lowered the upper bound by one height

**Found by** the simulator, seed 45080 at `ad49a879`, whose audit reported `bound_unproven`.

**How it showed.** After a power cut and a quick second change of leader, the venue's upper bound on a ledger was one less than its fresh echoes allowed. It was still a true bound, so nothing was lost, but a real audit would have raised the same alarm.

**Cause.** A late echo ends the doubt that follows a power cut, and the venue keeps the higher of the old bound and the new. It compared them in whole heights. At a tie it kept the new one, which could be the lower a moment later.

**Fix.** The two are compared before rounding. Only version 3 has such a doubt.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_late_echo_that_ends_a_doubt_never_lowers_the_bound_even_by_rounding`, in the ledger crate.
