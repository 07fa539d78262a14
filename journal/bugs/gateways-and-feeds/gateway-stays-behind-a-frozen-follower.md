# A gateway stayed behind a frozen follower

**Found by:** an independent check of recorded requests.

**How it showed:** Long after a cut had healed, pausing one follower held up all commands for 3 to 10 s.

**Cause:** The connection to the leader still went through that follower, and surveys named the same leader.

**Fix:** Once that follower has left a survey unanswered for 0.5 s, the connection must show life or is replaced.

**Cost:** One ping.

**Test:** `a_client_leaves_a_frozen_follower_that_it_reached_the_leader_through`.

**Still open:** On a very busy machine, the cancel took 2.15 s in two of four runs, and 1.2 s in the others. The extra second has not been traced.
