# Retired link keys choose Python's deadlines

**Found by:** an independent test of the clients.

**How it showed:** A gateway vouched for a false clock with three retired keys, and an order with a deadline of 3 s was placed 25 s after its call. The client had seen the new keys.

**Cause, by reading:** `_checkpoint_stamp` in `clocks.py` accepts whatever epoch the gateway names.

**Fix:** None yet, and it has no test.
