# A running retired ledger that the deployment file lacked counted as switched off

**Found by:** the independent check of clients and tools, script `retired-ledger-not-in-the-file-counts-as-off`.

**How it showed:** `collateral` exited with 0 without the funds there, the gateway gave no `error`, and `keeper revoke` left a keeper.

**Cause:** The error for a ledger that is not in the file was dropped as soon as it was retired.

**Fix:** The error stays while the venue hears from it. After that it is [named as left out](slow-retired-ledger-passed-over.md). `relay --once` always names it.

**Cost:** Such a file has to be refreshed, as for any added ledger.

**What failed on the way:** Nothing.

**Test:** `a_ledger_joins_backs_a_position_and_is_retired_with_no_replica_restarted`.
