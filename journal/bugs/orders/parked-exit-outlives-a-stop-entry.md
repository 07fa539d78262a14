# A parked exit outlived a stop entry that was refused

**Found by:** an independent test of a record of requests. No release had it.

**How it showed:** The exit later closed an unrelated position at once.

**Cause:** The turn that ended the entry still saw it among the account's orders, and so took the account out of the queue.

**Fix:** A turn that ends an entry leaves an account with parked orders in the queue.

**Cost:** One more turn.

**Test:** `a_parked_exit_ends_with_a_stop_entry_that_is_refused`.
