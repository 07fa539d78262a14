# A top-up was reported with what the venue returned of an earlier one

**Found by:** a lead from reading, reproduced by the test below.

**How it showed:** With a top-up of 3 still in flight, `top-up 10 --json` counted the return of both as its own. A keeper could so miss a
return, or see one that was not its own.

**Cause:** It took the first events of the lien that came.

**Fix:** It reads how many of the lien's units are in flight before it sends, and passes over that many. If another top-up comes between, it
says that it does not know.

**Cost:** Three more reads before a top-up.

**What failed on the way:** Nothing.

**Test:** `a_top_up_is_not_reported_as_an_earlier_one_that_was_still_in_flight`.
