# With two broken routes, the leadership bounced between two seats

**Found by** an independent check of the runtime's fixes, script `leadership-bounces-between-two-seats`.

**How it showed.** A relay could not reach seat 4, and a gateway could not reach seat 3. Those two took turns to lead, and the gateway got no receipt for 69 of 150 s.

**Cause.** A leader that [some clients miss](leader-that-one-relay-reaches.md) does not sit out, and chose the highest seat. So the one that had just been left was chosen again.

**Fix.** For that symptom the successor is the next able seat after the leader's own.

**Cost.** Each seat that some client misses takes 35 s to pass. If every seat is missed by someone, they take turns for as long as that lasts.

**What failed on the way.** Nothing.

**Since then.** Followers [pass such clients on](../../leadership.md), and no leader steps down for them.

**Test.** `clients_that_each_miss_another_replica_are_all_served_by_one_leader` in the replica crate.
