# A quiet feed lost its events in a short reconnection

**Found by:** the independent check of the clients, script `clients/quiet-feed-loses-fills`.

**How it showed:** After half a second away, a feed that had been quiet for 15 s gave a snapshot and no fill.

**Cause:** A gateway had no marks, so a reader could resume only from its last item, which no replica could still replay.

**Fix:** Gateways answer `Mark` on the stream and on the WebSocket, and both clients resume from it. The Rust client also keeps its highest
mark, since a replica's dips while other feeds start.

**Cost:** One small call a second for each connection with feeds.

**What failed on the way:** Sending marks unasked was rejected, since the released Python client reconnects at any message that it does not
know.

**Test:** `a_feed_that_has_long_been_quiet_loses_nothing_in_a_reconnection`.
