# TypeScript placed an order after its machine had slept

**Found by:** an independent test of the clients.

**How it showed:** An order with a deadline of 3 s ran 30 s after its call, [as in Python](order-waits-out-a-sleep-and-runs.md).

**Cause:** `performance.now()` stops during sleep.

**Fix:** The client's clock adds what the wall clock gains on it. A ledger's clock is read again after such a gain, so a wall clock that is set ahead makes no deadline later.

**Cost:** Setting the wall clock ahead can expire a command that has not yet left.

**Test:** "an order does not wait out its machine's sleep" in `docs/failover-cases.json`.
