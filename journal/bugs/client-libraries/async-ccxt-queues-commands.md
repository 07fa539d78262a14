# `AsyncTidewater` queued orders and cancels behind reads

**Found by:** the independent check of the clients, script `clients/calls-wait-out-an-outage-unsigned`.

**How it showed:** With 40 reads pending in an outage, an order ran 23 s after its call.

**Cause:** Calls shared asyncio's pool of at most 32 threads.

**Fix:** Each call has a thread of its own.

**Cost:** One thread for each call in flight.

**What failed on the way:** Nothing.

**Test:** `test_a_cancel_never_waits_behind_reads`.
