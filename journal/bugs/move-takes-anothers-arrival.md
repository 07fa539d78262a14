# `sub-account move` took another move's arrival for its own

Found by an independent test of the clients.

**How it showed.** A move was delayed on its way, and another from the same lien to the same account ran meanwhile. The first was refused, but printed "Moved" and exited with 0.

**Cause.** Any arrival counted, even one from before the command's own block.

**Fix.** Only an arrival in a later block counts, and only if no refusal or lost update came before it. A lien has one move at a time, so that is this move.

**Cost.** If an earlier release of the lien is refused just then, a move that arrives exits with 4. A move that a repair or seizures end with no event can still be confused with the next, within its 15 s.

**Test.** `a_move_does_not_take_an_earlier_ones_arrival_for_its_own`.
