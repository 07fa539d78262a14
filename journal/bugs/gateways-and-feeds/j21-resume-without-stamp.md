# A feed that resumed without a stamp kept undone events

**Found by:** the independent check of known faults, script `known/j21-resume-without-stamp`.

**How it showed:** After a restore the reader got an update and no snapshot, and held a position that the ledger lacked.

**Cause:** With no stamp only block numbers were compared, and a restore uses them again.

**Fix:** A position with no stamp counts as older than any restore, at replicas and gateways.

**Cost:** On a ledger that has been restored, such a reader always gets a snapshot.

**What failed on the way:** Nothing.

**Test:** `a_position_with_no_stamp_is_before_any_restore`.
