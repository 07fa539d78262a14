# A leader that lacks signers keeps its place while its followers are busy

**Found by** an independent check of [a fix](one-cut-path-deposes-a-leader-on-slow-disks.md).

**How it showed.** A leader was cut off from two followers, and a third had no link key. With syncs of 50 ms and 200 commands a second, nothing was certified for the 46 s of the run. Before that fix the leader handed over in 4.6 s.

**Cause.** That fix required a successor with no append waiting for its disk, and a busy follower always has one. So [the first bug](leader-without-three-signers.md) was back under load.

**Fix.** A follower that has synced anything within the last second may succeed such a leader, even if its execution trails the commits.

**What failed on the way.** Counting its disk as idle was not enough, because a busy follower's execution always trails too.

**Test.** `a_leader_that_is_cut_off_from_link_keys_makes_way_for_a_busy_follower`, in the replica crate.
