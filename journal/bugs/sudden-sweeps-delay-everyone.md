# A sudden turn to sweeps delays everyone

**Open.**

**Found by.** The independent review of known limits (W19, J10).

**How it shows.** In simulated time, traders turn to orders that each meet a thousand makers. A quiet sender then waits 344 ms, past the 300 that
the test once allowed. Its bound has been 380 ms since `10ea59d`, which also made the flood longer.

**Cause.** The leader plans a block by what recent commands cost. It cuts blocks of up to 40 ms until one of them is overdue, and everything
else waits behind those.

**What was tried.** `4e79f35` shortened the wait. [A later fix](sweeping-orders-stall-a-ledger.md) bounded orders that meet ten makers, but not these.

**Test, expected to fail.** `a_sudden_turn_to_sweeps_delays_nobody_by_more_than_300_ms`.
