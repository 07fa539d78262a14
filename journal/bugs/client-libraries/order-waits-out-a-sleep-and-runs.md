# An order runs after its machine has slept

**Found by:** an independent test of the clients.

**How it showed:** An order with a deadline of 3 s was called while the gateway was unreachable. Python and TypeScript both placed it after an emulated sleep of 30 s.

**Cause, by reading:** Deadlines count on clocks that stop during sleep.

**Fix:** None yet, and it has no test.
