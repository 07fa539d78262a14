# A cancel in a signal handler deadlocked

**Found by:** the independent check of the clients, script `clients/signal-handler-deadlocks`.

**How it showed:** A bot hung in 6 of 131 stops, with its order open.

**Cause:** The handler ran while the interrupted call held the client's lock. A future's own lock could stall the loop likewise.

**Fix:** Calls take no lock, and wait on a reentrant queue. A call from `on_gap`, which also waited for ever, raises.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `test_a_signal_handler_can_call_at_any_line_of_another_call` and `test_a_callback_that_calls_its_client_is_told_so`.
