# The oracle exited with 1 after it had reported prices

**Found by:** a lead of the independent check of clients and tools.

**How it showed:** A report was refused for good after others had run, as when a restore has just lost a market. Status 1 says that nothing changed.

**Cause:** The oracle did not keep track of whether it had reported.

**Fix:** It exits with 4 then. `maker` cannot fail once it has begun, since it logs each error and tries again.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `an_oracle_that_is_refused_after_it_has_reported_says_that_it_has_acted`.
