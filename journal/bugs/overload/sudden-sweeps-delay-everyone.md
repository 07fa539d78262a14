# A sudden turn to sweeps delayed everyone

**Found by** the independent review of known limits (W19, J10).

**How it showed.** In simulated time, traders turn to orders that each meet a thousand makers. A quiet sender then waited 344 ms, past the 300 that
the test once allowed. `10ea59d` had raised that bound to 380 ms.

**Cause.** The leader plans a block by what recent commands cost, and its window counted only those estimates. A block that ran far past its own
left the window open, so the leader cut about fifteen more, of up to 40 ms each, until the first was overdue.

**Fix.** The window closes once the running block has overrun its estimate by the whole queue. The quiet sender waits 202 ms, and the bound is 300 ms again.

**Cost.** If the thread of execution loses its processor for longer than the queue, orders wait at the leader and not in blocks. What was cut before the
first sweep ran must still be executed, so a turn to sweeps is still felt. [The limits](../../../docs/limits.md#the-governor) say so.

**What failed on the way.** `4e79f35` shortened the wait, and [a later fix](sweeping-orders-stall-a-ledger.md) bounded orders that meet ten makers, but not these.
Taking every overrun off the window, however small, gave 222 ms, but cost orders part of their share beside background work.

**Test.** `orders_that_each_sweep_a_thousand_makers_surprise_the_leader_once`.
