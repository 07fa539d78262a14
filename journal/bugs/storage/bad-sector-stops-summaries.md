# One bad sector stopped the summaries for good

**Found by** an independent test of replicas, disks and power cuts. 0.3.0 has it too.

**How it showed.** With its newest file of summaries unreadable, a replica wrote and served none, through every restart.

**Cause.** Opening them failed unless the end of that file could be found.

**Fix.** That file stays as it is, and a new one follows it.

**Cost.** None.

**Test.** `summaries_that_cannot_be_read_are_kept_and_stop_no_others`.
