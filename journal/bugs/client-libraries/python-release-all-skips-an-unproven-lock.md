# Python's `release_all` skipped a lock that was not yet proven

Found by an independent test of failovers.

**How it showed.** `failed` was empty, and the funds stayed locked.

**Cause.** `unknown_lien` was always taken to mean that a seizure had emptied the lien.

**Fix.** A lien whose lock was still crossing is in `failed`, as retryable.

**Cost.** None.

**Test.** `test_release_all_names_a_lock_that_the_venue_has_not_heard_of`.
