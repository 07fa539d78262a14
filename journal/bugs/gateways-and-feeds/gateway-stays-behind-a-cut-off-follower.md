# A gateway stayed behind a follower that was cut off

**Found by:** a run with random faults.

**How it showed:** Long after a cut between a gateway and the leader had healed, one follower was cut off from its peers. A cancel then took 10 s.

**Cause:** The connection to the leader still went through that follower, which still answered surveys. Nothing returned to the direct route.

**Fix:** A connection through a follower ends once that follower names no leader, or another. It also tries the direct route every 5 s, and moves there
if the greeting is about as quick. A detour around a path that loses large packets stays, since a greeting would pass there and each return would stall for 12 s.

At first only the commands returned. Surveys kept their detour and so noticed no second cut, which held a cancel for 10 s. Now they return too.

**Test:** `a_client_that_has_returned_to_the_direct_route_notices_the_next_cut`, `a_client_leaves_a_follower_that_has_lost_the_leader` and `a_client_returns_to_the_direct_route_once_a_cut_has_healed`.
