# In simulator seed 20366 three replicas stay in doubt

**Found by.** The simulator, among some 800 new seeds from 20000, at commit 6e62f02a.

**How it showed.** Thirty seconds after every fault had healed, the venue had two candidates and three replicas in doubt, two of them with no block.

**Cause.** Not traced. An empty disk now counts as lost until it has caught up, so the ledger may rightly wait for an operator, after more
losses than the simulator means to allow.

**Fix.** None yet.

**Cost.** None.

**What failed on the way.** Nothing was tried.

**Test.** `seed_20366_recovers_once_its_faults_have_healed` is expected to fail.
