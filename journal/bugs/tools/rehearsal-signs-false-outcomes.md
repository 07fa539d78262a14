# A rehearsal could vouch that a real command had not run

**Found by:** the independent check of clients and tools, script `rehearsal-signs-a-refusal-of-a-real-command`.

**How it showed:** A rehearsal's replica signed an outcome for a top-up that only the real ledger had run. A gateway that could reach it could so get a payment
signed twice.

**Cause:** A copy has the real replicas' identities and the deployment's id, which are all that a client checks.

**Fix:** A rehearsal signs no outcome.

**Cost:** Through a gateway of a rehearsal, Python reports a refusal as an unknown outcome.

**What failed on the way:** Nothing.

**Test:** `a_rehearsal_runs_beside_the_real_ledger_and_leaves_it_alone`.
