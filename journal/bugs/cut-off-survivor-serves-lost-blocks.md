# A survivor that is cut off serves blocks that a restore gave up (open)

**Found by** reading.

**How it showed.** Four replicas were restored from a backup while the fifth was cut off. It went on answering `committed` reads from the lost blocks. Linearizable reads were refused.

**Cause.** A `committed` read and a stream of records need no leader, and the survivor has heard nothing of the restore.

**Fix.** None. It sees what it would see if its peers were only down, and it must answer then: that is how the last replicas of a ledger say what they had committed.
It stops once it hears the new leader. The client library prefers any follower to it.

**Cost.** None.

**What failed on the way.** Nothing was built, since no rule can tell the two cases apart.

**Test.** `a_survivor_that_is_cut_off_serves_nothing_that_a_restore_gave_up`, in the replica crate, is expected to fail.
