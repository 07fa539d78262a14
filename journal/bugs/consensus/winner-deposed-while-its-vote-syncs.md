# A winner was deposed while its vote was being synced

**Found by** an independent check of [a fix](slow-disks-depose-new-leaders.md) that had missed the same mistake here, as `handover-on-slow-disks`.

**How it showed.** With syncs of 3 s on all five, the leader was stopped. One winner after another gave up its place for cutting no blocks, and there was no leader for the 75 s of the run.

**Cause.** A winner has no entry of its own until its vote is synced. With nothing left to commit or execute, it looked idle.

**Fix.** A leader is blamed for cutting no blocks only once a follower has taken an entry of its term. A winner whose disk hangs still steps down, since no follower answers it.

**Cost.** None.

**What failed on the way.** A longer wait until the term's first entry commits. The time that had passed still counted, so the winner was often deposed just after that commit.

**Test.** `a_winner_whose_vote_waits_for_a_slow_disk_is_not_deposed_for_cutting_no_blocks`, in the replica crate.
