# A gateway at its limit of open files lost its ledgers

**Found by:** the independent check of public reports, script `reports/full-gateway-loses-its-ledgers`.

**How it showed:** After a failover, a connected trader's cancels got 503 for as long as the gateway stayed full.

**Cause:** It accepted clients until no file was left for its own connections or its history.

**Fix:** The limit on connections leaves a reserve for those.

**Cost:** Fewer clients fit under a low limit on files: 2,432 under 4,096 with four ledgers.

**What failed on the way:** Nothing.

**Test:** `clients_never_get_all_of_the_open_files`.
