# A wrong MTU between a relay and one leader stopped that link

**Found by** an independent check of the replicas, script `relay-path-to-one-leader`.

**How it showed.** The path between the only relay and one leader's client port lost packets over 1,200 bytes. Behind a backlog of 60 locks the link stayed stale for good, and nothing was logged.

**Cause.** Small calls passed, so the relay found the leader sound and the leader counted the relay's calls. After each silence the relay dialled the same leader again.

**Fix.** At the source, a stream of proofs that falls silent twice in a row moves to a follower for 30 s. At the destination, only the leader can take a proof.
So after three waits in a row in which nobody moved the lane, the relay logs a warning and calls the followers, as it does for a leader that it cannot reach. The watchdog then moves the leadership.

**Cost.** At the destination the link is stale until the leadership moves, which took 28 to 40 s on real processes. If the only relay loses large packets to every replica, the leadership moves once in 35 s.

**What failed on the way.** Sending the proof itself to the followers would have shown that their paths are sound. It was dropped on paper, since the copies would crowd out the delivery on a thin path.

**Tests.** `a_relay_that_gets_no_large_packets_from_a_leader_reads_from_a_follower` and `a_leader_that_gets_no_large_packets_from_the_only_relay_is_replaced`, in the relay crate.
`a_relay_whose_large_packets_are_lost_deposes_no_leader_that_another_relay_serves` guards the opposite error.

**Since then.** The relay goes through a follower, and the leader stays. On real processes one burst of locks in eight then waited 7 s for its credit. A stall takes a second to tell from a slow leader, and it waits for three.
Expected to fail: `proofs_land_within_two_seconds_although_the_only_relay_loses_large_packets`.
