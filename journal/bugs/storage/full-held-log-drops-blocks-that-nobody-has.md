# A full held log dropped blocks that no observer had

**Found by** an independent test of replicas and observers, in 0.5.0.

**How it showed.** One observer was away, and the other lost its disk. The blocks between those moments got no records, and no failure was counted.

**Cause.** Replicas took every block before the furthest observer for recorded, although it may have skipped some.

**Fix.** The oldest entries go only if one report covers every block that they lead to. Covering those entries alone is not enough, which the search showed.

**Test.** `at_its_bound_it_keeps_the_blocks_that_lead_to_those_which_an_observer_has_skipped`, and the search in `observer/model.rs`.
