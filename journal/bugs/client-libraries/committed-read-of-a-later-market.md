# A committed read by the name of a later market needed a leader

**Found by:** the independent check of the clients, script `clients/small-wrong-answers`.

**How it showed:** With no leader it gave 503 by name, and 200 by id.

**Cause:** The name was always looked up with a linearizable read.

**Fix:** It is looked up as the request asked.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `with_no_leader_a_committed_read_finds_a_later_market_by_name`.
