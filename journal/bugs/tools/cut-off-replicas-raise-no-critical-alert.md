# Two cut-off replicas raised no critical alert

**Found by:** the independent check of leads, script `leads/two-cut-off-replicas-raise-no-critical-alert`.

**How it showed:** One more fault would have stopped the venue, and only a warning fired.

**Cause:** A replica that is cut off still calls itself sound.

**Fix:** The rule leaves out replicas whose last block is over 5 s old.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** A case in deploy/alerts.test.yml.
