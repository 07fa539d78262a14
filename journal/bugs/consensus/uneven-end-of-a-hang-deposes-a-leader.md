# A shared hang that ends unevenly deposes a leader with one cut path

**Found by** an independent check of [a fix](one-cut-path-deposes-a-leader-on-slow-disks.md), as `shared-hang-ends-unevenly`.

**How it showed.** All five disks hung while the leader was cut off from one follower. They came back 0.3 s apart, and the leader gave up its place. The next receipt came 0.1 s later.

**Cause.** The whole hang counts toward the leader's time without a certificate, so it hands over as soon as one follower is idle.

**Fix.** Time without a certificate counts only while some follower could take over.

**Test.** `a_leader_that_is_cut_off_from_one_follower_outlasts_a_shared_hang_that_ends_unevenly`, in the replica crate.
