# A replacement ended the alert for the fund's fall

**Found by:** the independent check of leads, script `leads/replacement-silences-fund-alert`.

**How it showed:** The alert ended with the fund still 35% down.

**Cause:** Each replica was compared with its own best, and the new one had no earlier sample.

**Fix:** The fund's value is compared with the median of the replicas' bests.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** A case in deploy/alerts.test.yml.

The script draws 35% of the fund at once, which the outflow limit now refuses. A copy that draws 24.9% passes, and fails on `708256d`.
