# Tools left out liens on a ledger that was added later

**Found by:** the independent check of links, script `links/added-ledger-unseen`.

**How it showed:** With an older deployment file, `extend --all`, `keeper run` and `collateral` exited with 0 while a lien was about to
lapse.

**Cause:** `whereabouts` went over the file's ledgers, and dropped claims on any other.

**Fix:** `client::list_ledgers` joins the file with the venue's overview, and gives each ledger a stage. `whereabouts` and `survey` list a
ledger that is not in the file with an error, and `doctor` uses the same list.

**Cost:** `status` is unhealthy until the file is refreshed.

**What failed on the way:** Nothing.

**Test:** `a_ledger_that_is_not_in_the_file_is_listed_with_an_error`.
