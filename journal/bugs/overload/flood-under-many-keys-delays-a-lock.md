# A flood under many keys delayed a lock

**Found by:** a review of the limits, and an independent test of floods.

**How it showed:** Beside 2,000 keys with no funds, each on its own connection, a funded trader's lock took up to 0.56 s in place of 0.01 s.

**Cause:** A collateral ledger's leader knew no accounts, so each connection had an equal share.

**Fix:** It shares turns as the venue's does. An owner is weighed by its holding, and keys that hold nothing have one small share between them. Keepers have a share apart from their owner's, so they cannot use that up.

**Cost:** While commands queue, the leader reads each sender's holdings once a second. No result or format changed.

**Test:** `a_flood_under_many_keys_delays_no_lock_of_an_owner_or_its_keeper`. On real processes 68 of 69 locks then took 0.03 s at most, and one took 0.29 s, which was not traced.
