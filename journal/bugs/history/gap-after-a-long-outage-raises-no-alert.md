# A history's gap after a long outage raised no alert

**Found by:** the independent check of leads, script `leads/gap-after-a-long-outage-raises-no-alert`.

**How it showed:** Blocks were lost and no alert fired.

**Cause:** The rule compared the count of gaps with an earlier sample, and there was none within its day.

**Fix:** A gateway exports the time at which it last found a gap, and the rule fires for a day from then.

**Cost:** A new history that cannot start from the first block raises the alert for a day too.

**What failed on the way:** Nothing.

**Test:** A case in deploy/alerts.test.yml.
