# With a short `--proof-age-max`, the command line refused honest proofs

Found by an independent test of proven reads.

**How it showed.** With a limit of 1 s and answers that took 150 ms, 10 of 40 reads through an honest gateway failed as too old.

**Cause.** A state that was recent when it was asked for could be too old when it came, and Rust's client did not ask again. It gave up on a linked ledger's confirmation of the keys in the same way.

**Fix.** It asks for the next state, which is sent as soon as it is signed: twice at most for a read, and once for a confirmation.

**Cost.** A gateway that only has old states is asked three times before the read fails.

**Test.** `a_state_that_grew_too_old_on_its_way_is_asked_for_again`.
