# A leader that was cut off from disks that it needed kept its place

**Found by** an independent check of the replicas, as `leader-that-cannot-commit-keeps-its-place`.

**How it showed.** A leader was cut off from two followers, and its own disk or a third follower's hung. Nothing committed for as long as that lasted, although three or four sound replicas could talk.

**Cause.** A replica whose disk hangs still answers heartbeats, so the leader saw a majority. The followers that heard it refused the others' pre-votes. The watchdog blamed a leader only for blocks that did not reach followers which answered it.

**Fix.** A leader that gets no new certificate, and that some replica does not answer, asks its followers whom they reach. After 2 s and four syncs it hands over to one that reaches a missing replica, and whose disk is idle.
It then sits out, so the leadership moves on until it comes to one that can do the work. If the missing replicas are down, nobody reaches them, and the leader stays.

**Cost.** One new request between replicas, sent only while nothing is certified. A restored ledger certifies nothing, so a partial cut can move its leadership without need.

**What failed on the way.** At first the successor had to reach more replicas than the leader. One random cut in that check then left both with three, and the ledger stuck. That version also [deposed healthy leaders](one-cut-path-deposes-a-leader-on-slow-disks.md) and [changed an encoding](health-encoding-changed.md).

**Test.** `a_leader_that_is_cut_off_from_disks_that_it_needs_is_replaced`, `a_leader_that_is_cut_off_is_replaced_even_if_no_follower_reaches_more_replicas` and `a_leader_keeps_its_place_if_nobody_reaches_the_replicas_that_it_needs`, in the replica crate.
