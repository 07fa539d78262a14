# `/ready` took 10 s to fail while the venue was down

**Found by:** the independent check of known faults, script `known/j33-ready-is-slow`.

**How it showed:** It failed after 10 s, against 2 s for any other ledger.

**Cause:** The venue's overview was read with no limit but the gateway's patience.

**Fix:** Every ledger is read by the same function, with the same 2 s.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `a_gateway_says_within_two_seconds_that_it_is_not_ready_without_the_venue`.
