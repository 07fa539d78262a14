# Python's `release_all` did not report a top-up that stayed locked

Found by an independent test of the clients.

**How it showed.** With a late relay, 100 units were released, 9,000 stayed locked, and `failed` was empty.

**Cause.** It looked for a lock on its way only if the venue did not know the lien at all.

**Fix.** Such a lien is in `failed` as well as `done`, unless more was released than the venue had claimed.

**Cost.** It is also listed if the top-up arrived just in time and margin needs it.

**Test.** `test_a_top_up_that_a_release_missed_is_reported`.
