# A program that used the CCXT class never exited

**Found by:** the independent check of the clients, script `clients/ccxt-program-never-exits`.

**How it showed:** The documented example was still running 20 s after its last line.

**Cause:** CCXT closes an exchange when it is collected, and `close` waited for a thread that Python had already stopped.

**Fix:** Nothing waits for the thread during finalization, or on the thread itself.

**Cost:** None.

**What failed on the way:** Closing clients with `atexit` was rejected, since a program's own handler may cancel its orders later.

**Test:** `test_a_program_ends_with_its_exchange_open_and_can_still_cancel_at_exit`.
