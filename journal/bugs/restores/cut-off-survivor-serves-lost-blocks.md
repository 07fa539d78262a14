# A survivor that is cut off serves blocks that a restore gave up (a known limit)

**Found by** reading.

**How it showed.** Four replicas were restored from a backup while the fifth was cut off. It went on answering `committed` reads from the lost blocks. Linearizable reads were refused.

**Cause.** A `committed` read and a stream of records need no leader, and the survivor has heard nothing of the restore.

**Fix.** None. It sees what it would see if its peers were only down, and it must answer then: that is how the last replicas of a ledger say what they had committed.
It stops once it hears the new leader. The client library prefers any follower to it.

**Cost.** None.

**What failed on the way.** Refusing `committed` reads while a replica knows no leader was built and run. It ends this bug, and breaks the promise that they are served with no leader:
`a_leader_without_a_majority_acknowledges_nothing_and_a_resend_runs_once` fails. `operator restore` needs such a read too, to refuse a backup that would overwrite the survivors, so that change could lose data.
Any time limit would do the same in a longer outage. A mark adds nothing: the answer names a block that did commit, with its term and stamp, and the ledger's overview lists what each restore kept.

**Test.** `a_survivor_serves_lost_blocks_only_to_committed_reads_and_only_while_it_is_cut_off`, in the replica crate.
