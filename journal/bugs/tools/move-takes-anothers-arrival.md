# `sub-account move` took another move's arrival for its own

Found by an independent test of the clients.

**How it showed.** A move was delayed on its way, and another from the same lien to the same account ran meanwhile. The first was refused, but printed "Moved" and exited with 0.

**Cause.** Any arrival counted, even one from before the command's own block.

**Fix.** Only an arrival in a later block counts, and only if no refusal or lost update came before it. A lien has one move at a time, so that is this move.

**Cost.** If an earlier release of the lien is refused just then, a move that arrives exits with 4.

**Later.** A repair can end a move with no event, and the next move's arrival then passed for its own. No event marks a move's start, so the command now reads the
ledger's records between its own block and the arrival. If they show another move of that lien, or cannot be read, the outcome is unknown. A signed read must also show the lien's drop.

**Test.** `a_move_does_not_take_an_earlier_ones_arrival_for_its_own` and `a_move_that_ended_with_no_event_does_not_take_the_next_ones_arrival_for_its_own`.
