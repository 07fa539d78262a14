# A hung key folder stopped the signer

**Found by** a reading of the code.

**How it showed.** In a test, a lookup that hung kept the replica from signing with the keys that it held.

**Cause.** The signer waited for each lookup without a limit.

**Fix.** It waits for half a second, and takes a late result at a later try.

**Cost.** None.

**Test.** `a_lookup_that_hangs_stops_no_other_key_and_counts_once_it_ends`.
