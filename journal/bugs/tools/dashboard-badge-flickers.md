# The dashboard's badge flickered, and dropped its findings, while the venue was silent

**Found by:** a check of the dashboard in a browser.

**How it showed:** For about a second in every six, `degraded` became `no answer` and the list of findings was empty.

**Cause:** Findings take longer while a ledger is silent than the age at which the badge gives up on a verdict.

**Fix:** Only a reassuring verdict expires with age. `degraded` stays until its request fails.

**Cost:** A gateway that hangs while the badge is `degraded` shows after 7 s, and not 4.5 s.

**What failed on the way:** Nothing.

**Test:** `test_a_bad_verdict_stays_while_the_next_findings_are_slow`.
