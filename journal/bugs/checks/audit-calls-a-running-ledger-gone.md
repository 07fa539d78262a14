# The audit never went back to a retired ledger that had once been silent

**Found by:** a reading of the code, and then shown on real processes.

**How it showed:** A retired ledger was down for 10 s during `audit --state`. Every later run said that it was switched off, checked none of its liens or
pools, and was clean, although the ledger ran again. `audit --follow` did the same.

**Cause:** A ledger that was once gone was not asked again, to spare each run the wait.

**Fix:** A resumed audit asks it again unless it [is switched off](../tools/slow-retired-ledger-passed-over.md), and one that is following keeps watching it. If it answers, the audit goes on from its
exported state, and says so.

**Cost:** Its blocks between the outage and that state are not checked. A gateway serves no export, so an audit through one then fails, as it does after a restore.

**What failed on the way:** Nothing.

**Test:** `a_retired_ledger_that_runs_again_is_audited_again` in `tidewater`.
