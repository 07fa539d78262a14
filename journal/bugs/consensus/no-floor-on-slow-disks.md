# On slow disks, a rebooted replica never rejoined

**Found by** an independent check of the replicas, as `rejoin-on-slow-disks`.

**How it showed.** One replica was down, and syncs took 1.8 s on three. The fifth rebooted, and was still in doubt after 90 s. Healthy leaders were deposed for giving it no floor.

**Cause.** The leader gave the floor's entry a fixed 2 s to commit, and each try began with a new entry.

**Fix.** It adds the time of four syncs, as elections do.

**Cost.** None.

**Test.** `a_follower_rejoins_through_three_peers_whose_syncs_take_over_two_seconds`, in the replica crate.
