# Adding a ledger stopped any process that was in the middle of a cut

**Found by** the simulator and a test of restores, before any release had it.

**How it showed.** Both of the venue's observers stopped with "a listed table is never replaced".

**Cause.** Cuts know a table by its place in the list. The frame put the sessions' tables last, and the venue gains a table for each ledger that is added, which moved them.

**Fix.** A table now says whether more like it may be added, and the sessions' tables go before those.

**Test.** `a_ledger_is_added_and_retired_amid_faults`, `a_venue_restored_from_before_a_ledger_joined_gets_its_liens_and_seizures_back`.
