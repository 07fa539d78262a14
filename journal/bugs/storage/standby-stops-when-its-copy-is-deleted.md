# A standby stops when its copy is deleted

**Found by:** an independent test of the operators' tools.

**How it showed:** It exited instead of fetching a new copy. 0.3.0 does too.

**Cause:** Writing into the missing folder counts as fatal.

**Fix:** A missing file counts as damage, so it fetches a new copy.

**Test:** `an_observer_whose_copy_is_deleted_goes_on`.
