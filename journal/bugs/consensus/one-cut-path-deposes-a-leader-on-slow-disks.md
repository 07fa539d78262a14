# One cut path deposed a healthy leader on slow disks

**Found by** an independent check of [a fix](partly-cut-off-leader-keeps-its-place.md), as `cut-and-slow` and `cut-and-shared-hang`.

**How it showed.** Syncs took 4.5 s on all five, or all five disks hung for 10 s, and the leader was cut off from one follower. It gave up its place, although nobody could do better.

**Cause.** That fix blamed the cut whenever nothing was certified for 2 s.

**Fix.** The wait includes four syncs, and the successor must have no append waiting for its own disk.

**Cost.** On slow disks, a leader that really is cut off stays that much longer.

**Test.** `a_leader_that_is_cut_off_from_replicas_that_it_does_not_need_waits_for_slow_disks` and `a_leader_that_is_cut_off_from_one_follower_waits_out_a_hang_that_all_five_share`, in the replica crate.
