# Two deployment files that numbered a later market differently had one fingerprint

**Found by:** a lead of the independent check of clients and tools.

**How it showed:** A party that compared fingerprints could not tell that `later` had been changed, and clients sign the numbers in it.

**Cause:** The fingerprint was a hash of what ledgers store, which leaves `later` out.

**Fix:** It covers `later`. It already covered `drill`.

**Cost:** A file with later listings has another fingerprint than 708256d prints for it.

**What failed on the way:** Nothing.

**Test:** `the_fingerprint_covers_later_listings_the_newer_terms_and_the_mark_of_a_drill` in `operations`.
