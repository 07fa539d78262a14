# With a short `proof_age_max`, Python refused honest proofs

Found by an independent test of proven reads, by reading.

**How it showed.** A state that was recent when it was asked for could be too old when it came, which raised `FalseAnswer`.

**Cause.** The client did not ask again.

**Fix.** It asks for the next state, twice at most.

**Cost.** None.

**Test.** `test_a_state_that_grew_too_old_on_its_way_is_asked_for_again`.
