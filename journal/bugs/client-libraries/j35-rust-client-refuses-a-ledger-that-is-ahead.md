# The Rust client could not sign through a gateway once a ledger had run ahead

**Found by:** the independent check of known faults, script `known/j35-ledger-stays-ahead`.

**How it showed:** After the clocks had been 60 s ahead for three seconds, `cancel --all --gateway` failed with `clock_ahead` for good.

**Cause:** A ledger's stamps never go back, and the client compared the gateway's word only with its own clock.

**Fix:** A clock that is too far ahead is checked with the replicas directly, and the lead that three of them confirm is allowed for a
minute. This does not help a client that cannot reach the replicas, nor the Python client, which cannot speak to them.

**Cost:** A refusal for a false clock takes up to 2 s longer.

**What failed on the way:** Writing the lead into the deployment file was rejected, since released programs refuse a new field.

**Test:** `a_gateways_clock_that_is_ahead_is_believed_once_three_replicas_confirm_it`.
