# Reads at a gateway stalled for seconds after a cut had healed

**Found by:** a lead of an independent check, reproduced with firewall rules.

**How it showed:** After cuts of 3.3 s and 7.5 s between a gateway and the replicas, its next read came 3.4 s and 3.6 s late. Commands and
feeds use the same kind of connection.

**Cause:** The client kept the connection that the cut had caught, and TCP's next try was seconds away. Only relays and surveys replaced
theirs.

**Fix:** When a survey has had to dial a replica again, the client pings its other connection to that replica, and replaces it if no byte
comes within half a second and a greeting's time.

**Cost:** A replica that stalls for over a second, and then answers a new connection well before an old one, is sent that one's calls again.

**What failed on the way:** A plain limit on silence was rejected, since a large frame on a slow path looks the same and would never arrive.

**Test:** `once_a_cut_heals_reads_do_not_wait_for_the_connections_that_it_caught`.
