# A link stayed stale for seconds after a cut had healed

**Found by:** the independent check of the record of requests, script `record/slow-link-after-a-cut-heals`.

**How it showed:** Locks made after a cut of 7 s were credited in 2 to 4.6 s.

**Cause:** Relays and surveys kept the connections that the cut had caught, and TCP's next try was seconds away.

**Fix:** A silent stream of proofs, deliveries with no answer for a second, and an unanswered survey each close their connection. Dialling
starts another attempt every 400 ms.

**Cost:** A destination that stalls for over a second is dialled again, and is sent the proofs in flight once more.

**What failed on the way:** `TCP_USER_TIMEOUT` was rejected, since it also ends a connection whose server has stopped reading it on purpose.
Connections for commands and reads needed [a fix of their own](../gateways-and-feeds/reads-stall-after-a-cut-heals.md).

**Test:** `once_a_cut_heals_proofs_do_not_wait_for_the_connections_that_it_caught`.
