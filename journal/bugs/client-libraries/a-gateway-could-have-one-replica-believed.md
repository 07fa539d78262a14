# A gateway could have one replica's false balance accepted

**Found by** an independent check of the verifiers, with a lying gateway and a lying replica.

**How it showed.** The gateway said that version 4 was not active. The client then read from the leader with no proof, whatever balance that gave.

**Cause.** Nobody checked the gateway's claim, and one replica's word was taken in place of a proof.

**Fix.** The leader's word is taken only if three replicas say that there are no proofs, which is then believed for as long as a proof would be. Otherwise the proof comes from the replicas.
Asking three replicas for the account itself would fail whenever prices move.

**Also fixed.** A read that waited for a linked ledger could overwrite later keys that another read had remembered meanwhile. Both clients now look again first.

**Tests.** `a_gateway_cannot_have_its_word_taken_by_saying_that_it_has_no_proofs` and `test_later_keys_outdate_a_statement_and_a_read_that_was_under_way`.
