# Sockets for proofs that could not be served were never closed

**Found by:** the independent check under stress, script `stress/silent-proof-streams-never-close`.

**How it showed:** 256 sockets with a false epoch stayed open, and relays got 429.

**Cause:** Such a cursor gets no proof and no refusal, and the reader had no timer.

**Fix:** A reader that gets no proof for `stale_after` and 3 s is refused as `unavailable`.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `feeds_and_proofs_end_when_their_ledger_falls_silent`.
