# A connection from before a fault could depose a sound leader

**Found by** the independent check of clients' records, by reading, as a cause of leaders that are lost with no fault.

**How it showed.** In a test, a replica led after it had been cut off. When the connections that it had given up during the cut closed at last, its followers elected another.

**Cause.** Any connection of the leader's that closed was taken for its death.

**Fix.** Only one that has carried something within `--silence` counts.

**Cost.** None.

**What failed on the way.** A leader that gets no processor for `--silence` is [still replaced](stalled-leader-is-replaced.md).

**Test.** `connections_from_before_a_fault_that_close_late_depose_nobody`, in the consensus crate.
