# Lost answers delay a detour

**Found by.** An independent test of the fix for a path that loses large packets.

**How it showed.** With packets over 1,200 bytes lost from the leader, a gateway refused commands for 34 s. With loss only towards the leader it takes 12 s.

**Cause.** Not traced. `watch_replica` probably waits with no limit for a list of replicas that is lost too.

**Fix.** None yet.

**Test.** None yet.
