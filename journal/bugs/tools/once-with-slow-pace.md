# `relay --once` called a healthy venue silent at a slow pace

**Found by:** the independent check of links, script `links/once-with-slow-pace`.

**How it showed:** With a `pace` of 5 s it exited with 1.

**Cause:** It waited a fixed 10 s, and an idle lane sends a proof only every three paces.

**Fix:** The wait is 10 s and three paces.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `carrying_once_waits_out_an_idle_lanes_beat_at_the_slowest_pace`.
