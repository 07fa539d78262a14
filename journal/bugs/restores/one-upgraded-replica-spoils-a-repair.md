# One upgraded replica made the two parties plan different repairs

**Found by:** the independent check of clients and tools, script `one-upgraded-replica-spoils-a-repair`.

**How it showed:** Four replicas ran a ledger on version 2, and refused the fifth. The venue planned epoch 100 and that ledger's party epoch 1, so the link
stayed stale.

**Cause:** A ledger counted as version 2 only if every replica that answered ran it.

**Fix:** Where replicas differ, three decide.

**Cost:** With no majority among replicas that differ, no plan is drawn up.

**What failed on the way:** Nothing.

**Test:** `a_ledger_runs_the_version_of_most_of_its_replicas` in `operations`.
