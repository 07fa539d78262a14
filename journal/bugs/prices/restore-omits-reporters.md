# A restore from a backup of version 1 did not list the reporters

**Found by:** the independent check of the operators' tools, script `operators/restore_omits_reporters`.

**How it showed:** A reporter that had been replaced got its power back unseen.

**Cause:** A state of version 1 answers no queries, and the failure was passed over.

**Fix:** `Rules::reporters` reads them from either version.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `a_state_of_version_1_names_its_reporters` in crates/rules/venues/tests/repair.
