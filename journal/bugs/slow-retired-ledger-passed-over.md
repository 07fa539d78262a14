# `keeper revoke` said that it was done, and left a keeper on a retired ledger that was slow

**Found by:** the independent check of clients and tools, script `keeper-revoke-skips-a-slow-retired-ledger`.

**How it showed:** The ledger stalled for 2 s. The command exited with 0, and the keeper then locked its owner's funds there. `relay --once` had the opposite
fault, and failed for good once a retired ledger was off.

**Cause:** A retired ledger that had not answered within 0.75 s was taken to be switched off.

**Fix:** It counts as off only if no replica answers a greeting, and fewer than three accept a connection in silence. Otherwise it is waited for, and missed, as
any other is. A client of a gateway first waits its full time. `relay --once` goes by the same rule, and names a ledger that its file lacks.

**Cost:** Up to 0.5 s more for a ledger whose machines are gone, and 3 s through a gateway.

**What failed on the way:** At first any listener at one of its addresses counted as the ledger, so one could make every trader's commands fail for good. Then a
ledger with two replicas left counted as off. The independent attempt to break the fix found both, with scripts `retired-ledger-is-judged-by-a-tcp-connect` and
`retired-ledger-without-a-majority-counts-as-off`.

**Test:** `a_retired_ledger_is_passed_over_when_it_is_off_and_not_when_it_is_slow`.

**Still open:** To a client that has no way to the replicas, a retired ledger that stays silent looks just as one that is off does.
`a_client_with_no_way_to_the_replicas_misses_a_retired_ledger_that_stalls` is expected to fail.
