# A subscriber that vanished was kept for a quarter of an hour

**Found by:** reading.

**Cause:** Servers relied on [TCP keepalive](no-tcp-keepalive.md), and Linux sends no probes while data is unacknowledged. One update therefore stretched two minutes to about 15.

**Fix:** A caller of version 3 of the stream must send something every minute, and replicas and gateways close one that does not. The Rust client pings after 15 s,
even while a slow reader holds it up.

**Cost:** One `Status` every 15 s on a connection that only reads. Subscribers of version 2 never promised to ping, so they keep the old bound.

**What failed on the way:** `TCP_USER_TIMEOUT` had [already been rejected](../links-and-time/slow-link-after-a-cut-heals.md).

**Test:** `a_subscriber_that_stops_pinging_is_dropped` and
`the_client_keeps_its_connection_while_it_only_reads_and_while_its_reader_stalls`.
