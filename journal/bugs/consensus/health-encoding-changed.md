# Two builds of version 3 could not read each other's health

**Found by** an independent check of [a fix](partly-cut-off-leader-keeps-its-place.md), as `mixed-builds`.

**How it showed.** While only some replicas had that fix, there were up to 18 elections in 30 s.

**Cause.** It added a field to a follower's answer to the watchdog. The other build could not decode it and closed the connection, which looked like a leader hanging up.

**Fix.** The field is not sent, since only the leader's own is read.

**Cost.** None. An earlier build still closes the connection on that fix's new request, which a leader sends only when it has certified nothing for a round and a replica does not answer.

**Test.** `health_keeps_its_encoding`, in the consensus crate.
