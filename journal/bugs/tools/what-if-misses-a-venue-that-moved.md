# `risk` and `what-if` always failed with a file from before the venue's five seats moved

**Found by:** the independent check of clients and tools, script `tools-miss-a-ledger-that-moved`.

**How it showed:** Both ended with an error, although `status` and `order` worked with the same file.

**Cause:** They chose a replica to ask for the state while the client was still looking for the ledger.

**Fix:** They find the ledger first.

**Cost:** One more round trip.

**What failed on the way:** Nothing.

**Test:** `a_ledger_whose_replicas_have_all_moved_gives_its_state_at_the_first_try` in `replica`.
