# A leader that reached too few link keys kept its place

**Found by** an independent check of the replicas, as `leader-without-three-signers-keeps-its-place`.

**How it showed.** One follower had no link key, as a replacement has none until a rotation, and the leader was cut off from two others. Blocks committed, but the link stayed stale for as long as the cut lasted.

**Cause.** Signatures go to the leader, and the watchdog did not look at certificates.

**Fix and cost.** The same as for [a leader that is cut off from disks](partly-cut-off-leader-keeps-its-place.md). That rule goes by certificates and not by commits, so that it covers both.

**Test.** `a_leader_that_is_cut_off_from_link_keys_that_it_needs_is_replaced`, in the replica crate.
