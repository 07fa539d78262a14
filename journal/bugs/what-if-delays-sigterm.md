# A what-if kept a stopped gateway alive

**Found by.** The independent check under stress, script `stress/what-if-delays-sigterm`.

**How it showed.** The process served nothing, and was still there 100 s after SIGTERM.

**Cause.** Nothing could cancel a scenario, and the runtime waits for it.

**Fix.** A scenario asks before each block whether its caller still waits.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_what_if_stops_as_soon_as_nobody_waits_for_it`.
