# A gateway can lie about what it reads

**Found by:** the project's own review, W20 in the list of known faults.

**How it showed:** In a test, a gateway hid a balance, and its client reported none.

**Cause:** Only [the outcomes of commands](j22-lying-gateway-in-rust.md) and proofs were signed.

**Fix:** A replica [signs each read](../../signed-answers.md) with its query, its consistency and the reader's nonce.

**Test:** `a_false_read_is_not_believed` and `no_read_is_believed_but_a_replicas_answer_to_that_very_question`.

**Still open:** Feeds and the history are the gateway's word.
