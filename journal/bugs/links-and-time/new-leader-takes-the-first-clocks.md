# A new leader went by the first three clocks, although they could not measure an outage

**Found by** the simulator, seed 561, with `ClocksBack`, a damaged `clock` file and a replica on a new machine.

**How it showed.** The venue missed 6.5 s of an outage, and its bound fell below a ledger's real height.

**Cause.** The leader stopped asking once three replicas had answered. Only one of them had a boot-time reading, and a slower fourth had the second.

**Fix.** Without a reading of its own or two others, it waits up to a second for all five.

**Cost.** That second, at the first election after founding, an upgrade or a restore, if a replica is down.

**What failed on the way.** Nothing.

**Test.** `a_leader_that_has_lost_its_reading_waits_for_two_peers_that_have_theirs`, in the replica crate.
