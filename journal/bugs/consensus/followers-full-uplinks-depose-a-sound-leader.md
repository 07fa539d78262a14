# Followers with full uplinks deposed a sound leader

**Found by** tracing `records_leave_followers_whose_uplinks_are_slow`, which failed in 1 to 2% of its runs.

**How it showed.** In 41 of 57 runs the leader stepped down for being slow, mostly in favour of a follower with a slow uplink. If the lead later reached the one quick follower, its readers had to move again.

**Cause.** A follower's ping to the leader shares a connection with all else that it sends there. On a full uplink it waits longer than a ping to another follower, and three such followers set the median.

**Fix.** Round trips count against a leader only if no follower hears it within 10 ms.

**Cost.** A leader that shares a site with one follower no longer hands over just because the other three are far away and close together.

**Test.** That test now also requires the term to stay the same.
