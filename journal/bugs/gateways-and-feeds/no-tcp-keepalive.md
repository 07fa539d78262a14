# A replica kept the quiet feeds of a vanished client for good

**Found by:** a lead of the independent check of the clients, confirmed by reading.

**How it showed:** A connection with a subscription has no idle limit at a replica, and nothing is sent on a quiet one.

**Cause:** TCP keepalive was off.

**Fix:** Every connection has it, and ends two minutes after its peer has vanished.

**Cost:** One probe a minute on an idle connection.

**What failed on the way:** Nothing.

**Test:** `a_quiet_connection_probes_its_peer` checks the socket's settings. No test waits the two minutes.
