# Python could not sign once a ledger had run ahead

**Found by:** the independent check of known faults, script `known/j35-ledger-stays-ahead`.

**How it showed:** After the clocks had been 60 s ahead for three seconds, a client with the deployment file got `FalseAnswer` for good,
even for a cancel.

**Cause:** A ledger's stamps never go back, and the client compared the gateway's word only with its own clock.

**Fix:** It believes the clock as far as a stamp that the file's keys have signed: in the ledger's newest checkpoint, or else in a replica's
signed outcome.

**Cost:** One to three more requests, the first time.

**What failed on the way:** Python cannot ask the replicas, as the Rust client does. Checkpoints alone were not enough, since no handover
leads to the keys of a repaired link.

**Test:** `test_a_clock_that_a_checkpoint_proves_is_believed_across_a_change_of_keys`, `test_a_forged_or_old_checkpoint_proves_no_clock` and
`test_a_true_lead_is_believed_once_every_link_has_been_repaired`.

**Later:** The deployment's id is random and vouches for no key, so a client with only that could not check a lead. It now takes the file's fingerprint
in its place, fetches the file from any gateway, and computes the fingerprint of that copy. A hash of the file's text would have been simpler, but it changes
with layout, and the parties already compare this fingerprint. The tests are in python/tests/test_fingerprint.py.
