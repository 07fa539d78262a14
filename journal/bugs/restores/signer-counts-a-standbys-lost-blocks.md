# Signers counted a standby's lost blocks

**Found by:** an independent test of restores.

**How it showed:** After a restore, a standby that could not reach the new replicas still had the higher block number. Signers with `--standby` paid a withdrawal that it lacked.

**Cause:** They compared block numbers, which a restore uses again. They did not check whose standby it was, either.

**Fix:** A standby's metrics give its last block's term, with its deployment and ledger. Signers compare as replicas do for observers, with the same code.

**Cost:** A standby of 0.5.0 has no such metric, so it must be upgraded before the signers that wait for it.

**Test:** `a_copy_of_a_history_that_was_given_up_does_not_count`, `only_this_ledgers_standby_counts`, and `tokens_go_in_and_out_once_through_kills_and_a_restore`.
