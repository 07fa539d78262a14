# Reserved legs were outside the venue's limit on orders

**Found by:** reading the rules.

**How it showed:** A full venue took entries whose legs could bring it to three times its limit.

**Cause:** Only an account's own limit counted them.

**Fix:** From version 5 the venue counts them too. The total is rebuilt on loading.

**Cost:** One more pass over the accounts at each load.

**Test:** `the_legs_of_open_entries_count_toward_the_venues_limit_on_orders`.
