# Python's `release_all` did not report a top-up if margin needed the rest of its lien

Found by an independent test of the clients.

**How it showed.** With a late relay, 9,000 spare units stayed locked, and `failed` was empty.

**Cause.** Of the refusals that mean that there is nothing to release, only `unknown_lien` was checked against a lock on its way.

**Fix.** All are.

**Cost.** The lien is also listed if margin would need the top-up too.

**Test.** `test_so_is_one_whose_lien_could_spare_nothing_without_it`.
