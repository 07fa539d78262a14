# A gateway served proofs from a follower that fell seconds behind

**Found by:** the independent check of links, script `links/slow-follower-gateway`.

**How it showed:** 726 of 2,000 proofs took over 2 s.

**Cause:** Followers were compared only every 10 s while anything arrived, unless the connection had feeds.

**Fix:** A connection that streams proofs from a follower surveys every 400 ms.

**Cost:** A few small questions a second to each replica.

**What failed on the way:** Nothing.

**Test:** `a_stream_leaves_a_follower_that_falls_behind_without_falling_silent`.
