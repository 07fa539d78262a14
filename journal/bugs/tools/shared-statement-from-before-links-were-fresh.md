# Python's `backing` gave `unproven` at an honest gateway

Found by a rerun of an independent test of rotations.

**How it showed.** For up to a second, short statements were `unproven` although a full one had just been `backed`.

**Cause.** It was not the rotation. A gateway makes a short statement as it starts, and shares it for a second. On a new cluster its states are from before any link was fresh, so they confirm no keys.
A quick machine reached the first call within that second. A trace saw this at 3 starts of 3, and after none of 24 rotations. Rust makes its own statements, so it gets no shared one.

**Fix.** Python asks again for a short statement, or an account's, that is `unproven` with unconfirmed keys.

**Cost.** On a dark link, that verdict takes 3 s longer. A full statement is shared for 20 s, so it is not asked for again.

**Test.** `test_a_statement_from_before_its_links_were_fresh_is_asked_for_again`.
