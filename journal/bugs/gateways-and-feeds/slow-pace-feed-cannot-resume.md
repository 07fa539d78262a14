# At a slow pace, a feed left a cut-off gateway too late to resume

**Found by:** reading the gateway's limits.

**How it showed:** With a `pace` of 2 s a gateway takes 11 s to call a feed silent, so its reader got a snapshot in place of the missed
updates.

**Cause:** Replicas replayed 10 s, whatever the pace.

**Fix:** They replay 10 s or 20 paces, whichever is longer.

**Cost:** None at a pace of 500 ms or less. The limit on events in memory is the same.

**What failed on the way:** Nothing.

**Test:** `at_a_slow_pace_a_reader_can_resume_after_a_gateway_has_noticed_its_silence`.
