# Resends wait until their results are forgotten

**Found by:** an independent check of recorded requests.

**How it showed:** A gateway was killed in overload, and 1,000 traders resent their transfers 8 s before the deadlines. All had run, but about 970 got `outcome_forgotten`.

**Cause, by reading:** `Intake::admit_one` queues all of a gateway's resends under the one signer `COPIES`.

**Fix:** None yet, and it has no test.
