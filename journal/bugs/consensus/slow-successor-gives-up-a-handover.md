# A successor with a slow disk gave up the handover

**Found by** a review of the design.

**How it showed.** With syncs of 1.1 s and one block in flight, a handover took 15 s and elected another replica than the one named.

**Cause.** openraft gives a successor one second to sync its log. The other replicas went on waiting for it for four syncs.

**Fix.** The successor tries again for as long as the others wait. Its request for votes starts their wait anew.

**Test.** `a_successor_takes_over_once_its_slow_disk_has_the_last_block`, in the consensus crate.
