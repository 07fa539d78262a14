# A Python order ran after its machine had slept

Found by an independent test of the clients.

**How it showed.** An order with a deadline of 3 s was placed after a sleep of 30 s.

**Cause.** Deadlines counted on `time.monotonic`, which stops during sleep.

**Fix.** They count on `CLOCK_BOOTTIME`, or on macOS `CLOCK_MONOTONIC`. Only Linux was tested.

**Cost.** None.

**Test.** `test_an_order_does_not_wait_out_a_sleep`.
