# Python could not sign once a ledger had run ahead

**Found by:** the independent check of known faults, script `known/j35-ledger-stays-ahead`.

**How it showed:** After the clocks had been 60 s ahead for three seconds, a client with the deployment file got `FalseAnswer` for good,
even for a cancel.

**Cause:** A ledger's stamps never go back, and the client compared the gateway's word only with its own clock.

**Fix:** It fetches the ledger's newest checkpoint through the gateway, verifies it from the file's keys, and believes the clock as far as
that stamp. This does not help a client that has only the deployment's id, or a ledger whose links have all been repaired.

**Cost:** One or two more requests, the first time.

**What failed on the way:** Python cannot ask the replicas, as the Rust client does.

**Test:** `test_a_clock_that_a_checkpoint_proves_is_believed_across_a_change_of_keys` and `test_a_forged_or_old_checkpoint_proves_no_clock`.

**Still open:** With only the deployment's id, or once every link of the ledger has been repaired, no checkpoint can be checked.
`test_a_true_lead_is_believed_with_only_the_deployments_id` and `test_a_true_lead_is_believed_once_every_link_has_been_repaired` are expected to fail.
