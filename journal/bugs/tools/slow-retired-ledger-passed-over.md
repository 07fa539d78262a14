# `keeper revoke` said that it was done, and left a keeper on a retired ledger that was slow

**Found by:** the independent check of clients and tools, script `keeper-revoke-skips-a-slow-retired-ledger`.

**How it showed:** The ledger stalled for 2 s. The command exited with 0, and the keeper then locked its owner's funds there. It did the same for a retired
ledger that its deployment file lacked. `relay --once` had the opposite fault, and failed for good once a retired ledger was off.

**Cause:** A retired ledger that had not answered was taken to be switched off for good, and so to hold nothing. No silence shows either.

**Fix:** `keeper revoke` succeeds only if it has read every ledger. It still revokes on those that answer. `collateral`, `extend --all` and `relay --once` go on
without a retired ledger that seems to be off, and name it. It seems so if the venue's link with it is stale, no replica answers a greeting, and fewer than three accept a connection in silence.

**Cost:** Once a retired ledger is off for good, `keeper revoke` with no asset exits with 4, or with 1 if it revoked nothing. With an asset it is as before. The other
commands take up to 0.5 s more for a ledger whose machines are gone, and 3 s through a gateway.

**What failed on the way:** Three rules tried to tell off from slow by the network alone. At first any listener at one of its addresses counted as the ledger, so one could make every trader's commands
fail for good. Then a ledger with two replicas left counted as off. The independent attempt to break the fix found both, with scripts `retired-ledger-is-judged-by-a-tcp-connect` and
`retired-ledger-without-a-majority-counts-as-off`. The third was still wrong for a client with no way to the replicas, and for a ledger that is restarted.

**Test:** `a_client_with_no_way_to_the_replicas_never_revokes_past_a_retired_ledger_that_stalls`, `whatever_goes_on_without_a_retired_ledger_says_so` and
`a_retired_ledger_is_passed_over_when_it_is_off_and_not_when_it_is_slow`.
