# A wrong MTU between a gateway and a leader stopped its large commands

**Found by:** reading, and then shown on real processes.

**How it showed:** The leader's client port lost packets over 1,200 bytes from all but its peers. For 46 s, every batch of 40 orders ended as `unavailable`.

**Cause:** Surveys are small, so they passed. After each silence the gateway dialled the same path again.

**Fix:** If a direct connection ends in silence while the leader answers surveys, the next goes through a follower.

**Cost:** The first stall still lasts about 12 s. A connection stays with its follower until it ends or the leader changes.

**Test:** `a_client_whose_large_packets_miss_the_leader_goes_through_a_follower`.
