# Retired link keys choose Python's deadlines

**Found by:** an independent test of the clients.

**How it showed:** A gateway vouched for a false clock with three retired keys, and an order with a deadline of 3 s was placed 25 s after its call. The client had seen the new keys.

**Cause:** Python took the stamp of any checkpoint that the founding keys led to, in whatever epoch the gateway named.

**Fix:** Checkpoints prove no clock. It takes a listed replica's signature, or a certified state whose keys are confirmed as for a proven read.

**Cost:** If the file lists no running replica and the ledger is over `clock_skew_max` ahead, commands need a live link and a right clock on the client.

**Test:** `test_a_checkpoint_proves_no_clock_since_its_keys_may_be_retired` and `test_a_certified_state_proves_a_clock_only_up_to_its_stamp`.
