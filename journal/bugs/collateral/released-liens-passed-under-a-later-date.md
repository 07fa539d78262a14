# A statement could show released liens under a later date

**Found by** an independent check of the verifiers, with a lying gateway and a lying replica.

**How it showed.** The venue's keys signed an old state again with a new stamp. With a home's old state as `before` and its newest as `after`,
every form said `backed`, as of now, for a lien that had been released. Both verifiers accepted it.

**Cause.** The report's time left `before` out, though only that state shows that a lien is there. `after` vouches for locks, and not for the absence of drops.
The short form takes nothing off, so an old `before` could also hide an excess as large as all that had been released since.

**Fix.** A report's time is that of its oldest state. Requiring that `after` has applied no more than the venue has sent would refuse most honest statements.

**Two more ways to pass an old statement.** Python's `backing` checked neither its age nor the remembered keys. Rust's `check` compared only stamps,
which can run ahead of the clocks by any amount. Both now bound the report's time.

**Tests.** `liens_that_have_been_released_cannot_be_shown_under_a_later_date`, which is also a published vector,
`an_old_statement_does_not_pass_for_new_because_stamps_are_ahead_of_the_clocks` and `test_a_gateway_cannot_replay_an_old_statement`.
