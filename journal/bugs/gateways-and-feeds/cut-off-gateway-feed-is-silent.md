# A feed fell silent for good when its gateway lost the venue

**Found by:** two independent checks, with the scripts `clients/feed-silent-on-cut-off-gateway` and `record/cut-gateway-feed-is-silent`.

**How it showed:** For 45 s a maker heard of no fill and got no error, though a second gateway was well.

**Cause:** The gateway waited through any outage while it answered pings. The Python client's patience started again whenever a socket
opened.

**Fix:** Each topic watches its follower's marks. Once they have stood still for `stale_after` and 3 s, readers get `unavailable`. Margin
feeds and records end likewise. In Python, only an item or a mark that has moved restarts the patience.

**Cost:** A quiet topic wakes once a second. A Python feed raises `Unreachable` once an outage outlasts its patience.

**What failed on the way:** Nothing.

**Test:** `feeds_and_proofs_end_when_their_ledger_falls_silent`.
