# Deleting a spare file stops a replica

**Found by:** an independent test of the operators' tools.

**How it showed:** After `blank-N` was deleted, the replica exited with `disk_failed`. 0.3.0 does too.

**Cause:** That file is not written back, and the next segment is made from it.

**Fix:** A spare that has lost its name is forgotten, and another is made.

**Test:** `a_deleted_blank_stops_no_write`.
