# A sweep and `release --all` gave the wrong status while relays were slow

**Found by:** an independent test of the clients.

**How it showed:** `sub-account sweep` exited with 1, which says that nothing changed, after it had released a lien. Both commands passed over a lock that had not reached the venue, and exited with 0.

**Cause:** A sweep counted only its transfers as acts. Both chose liens by their claims.

**Fix:** A release counts. Both wait for such a lock, and fail if it does not arrive.

**Cost:** Up to 3 s while a lock is in flight.

**Test:** `with_the_relay_away_a_sweep_and_a_release_of_all_say_what_is_left_undone`.
