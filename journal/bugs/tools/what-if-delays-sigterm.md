# A what-if kept a stopped gateway alive

**Found by.** The independent check under stress, script `stress/what-if-delays-sigterm`.

**How it showed.** The process served nothing, and was still there 100 s after SIGTERM.

**Cause.** Nothing could cancel a scenario, and the runtime waits for it.

**Fix.** A scenario asks before each block whether its caller still waits.

**Cost.** None.

**What failed on the way.** Nothing.

**It came back in part** once gateways drained on SIGTERM. The caller then went on waiting, so the same script found the process alive for all 12 s of the drain.
A drain now refuses each unfinished what-if as `unavailable`.

**Tests.** `a_what_if_stops_as_soon_as_nobody_waits_for_it` and `a_gateway_that_is_stopping_refuses_a_what_if_that_it_has_started`.
