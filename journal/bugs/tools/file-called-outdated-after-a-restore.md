# `doctor` called a current file outdated after a restore

**Found by** the independent check's year of random procedures, `operators/tools/year.py`, seed 1.

**How it showed.** After a restore the runbook has a lost replacement made again. `doctor` then said that a replica had been replaced since the file was written.

**Cause.** The same machine got a new generation, and the check compared that too.

**Fix.** It compares identities and addresses.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** The doctor's table of findings.
