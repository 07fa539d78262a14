# `operator refresh` said "up to date" after it had skipped a ledger

**Cause:** A retired ledger that is silent is no error, and so was not mentioned either.

**Fix:** Every ledger that did not confirm its replicas is named, also as `skipped` in JSON. The file is called up to date only if none was.

**Test:** `whatever_goes_on_without_a_retired_ledger_says_so` in `tidewater`.
