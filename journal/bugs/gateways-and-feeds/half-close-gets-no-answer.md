# An HTTP request followed by a half-close got no answer

**Found by:** a lead of the independent check of the clients, reproduced by the tests below.

**How it showed:** The gateway closed the connection without answering.

**Cause:** The end of a client's input was taken to mean that it had gone.

**Fix:** The end is reported only once the answer is whole. Meanwhile the gateway sends the answer's first bytes, `HTTP/1.`, one at a time.
That fails if the client has gone, and its work is then stopped.

**Cost:** The work and the connection of a client that has really gone last 2 s longer.

**What failed on the way:** Hyper's `half_close` would never stop an abandoned what-if, of which a gateway runs one at a time. A grace of 2
s still dropped slower answers.

**Test:** `a_request_is_answered_though_its_sender_has_closed_its_own_half`, `a_slow_answer_reaches_a_client_that_has_closed_its_own_half`
and `the_work_for_a_client_that_has_gone_is_stopped`.
