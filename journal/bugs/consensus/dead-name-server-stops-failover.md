# A dead name server stopped failover

**Found by:** reading the resolver's manual, and a run with two name servers.

**How it showed:** With the leader and the first name server gone, no lock became margin for 90 s. A gateway grew from 44 threads to 198.

**Cause:** Every dial looked its name up, within 3 or 4 s, and glibc waits 5 s for a silent server. Abandoned lookups each held a thread.

**Fix:** `host/src/real/names.rs` keeps each name's last addresses, and runs one lookup for a name at a time, which outlives its callers.
A dial waits 0.1 s for it, so a changed address still takes effect at once. The command line's HTTP client and the keeper's webhook allow 15 s for a lookup.

**Test:** `a_name_keeps_its_addresses_while_its_one_lookup_hangs_or_fails`.
