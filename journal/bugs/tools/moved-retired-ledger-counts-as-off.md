# A retired ledger that ran on new machines counted as switched off

**Found by:** the independent check of clients and tools, script `retired-ledger-that-moved-counts-as-off`.

**How it showed:** All five of its seats had been replaced. With the older deployment file, `collateral` lacked its balances, `relay --once` carried nothing, and `keeper revoke` left
its keeper. Each exited with 0.

**Cause:** The [test for being switched off](slow-retired-ledger-passed-over.md) greeted only the addresses in the file, before the client had asked the venue for notices.

**Fix:** It reads the notices first. A ledger whose link the venue calls fresh never counts as off.

**Cost:** One question to the venue's replicas, for at most 1 s. `collateral` fails for the first `stale_after` after a retired ledger stops.

**What failed on the way:** Nothing.

**Test:** `a_ledger_whose_replicas_have_all_moved_is_not_taken_to_be_switched_off` in `replica`, and `whatever_goes_on_without_a_retired_ledger_says_so` in `tidewater`.
