# An HTTP request followed by a half-close got no answer

**Found by:** a lead of the independent check of the clients, reproduced by the test below.

**How it showed:** The gateway closed the connection without answering.

**Cause:** The end of a client's input was taken to mean that it had gone.

**Fix:** While a request is unanswered, the end is reported 2 s late, and later still while the answer is being written.

**Cost:** The work and the connection of a client that has really gone last 2 s longer.

**What failed on the way:** Hyper's `half_close` would never stop an abandoned what-if, of which a gateway runs one at a time. So an answer
that takes over 2 s to begin is still dropped.

**Test:** `a_request_is_answered_though_its_sender_has_closed_its_own_half`.

**Still open:** `a_slow_answer_reaches_a_client_that_has_closed_its_own_half` in `api` is expected to fail.
