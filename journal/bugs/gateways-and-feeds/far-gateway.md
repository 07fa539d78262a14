# A relay through a distant gateway fell 32 round trips behind

**Found by:** the independent check of links, script `links/far-gateway`.

**How it showed:** At a round trip of 80 ms, 764 of 800 proofs took over 2 s, and the link stayed stale.

**Cause:** The gateway took a relay's calls one at a time and joined nothing, so the relay's window became a standing queue.

**Fix:** It reads ahead, and sends pipelined proofs that continue one another as one.

**Cost:** Up to 1 MiB of proofs wait on each connection. If a joined proof is refused, so are all its parts.

**What failed on the way:** Passing each proof on at once was rejected, since waiting for another relay's copy could reorder them.

**Test:** `proofs_that_wait_for_one_round_trip_share_the_next`.
