# A repair judged restored liens by the heights that were lost

**Found by:** the independent check of the operators' tools, script `operators/old_backup_closes_positions`.

**How it showed:** A solvent trader's claim lapsed in the block of the statement, and the position was closed with the fee.

**Cause:** The bound on the ledger's height came from before the restore. The statement's first checkpoint had no echo, so nothing
replaced that bound.

**Fix:** From version 3 the venue takes a statement only under a checkpoint with an echo, and lowers its bound by that checkpoint
at once. The echo need not be fresh, nor the lane applied in full, since any echo gives a true bound. So the rule needs no clock,
and the leader and the ledger always agree on it.

**Cost:** A repair needs one more trip of a relay. A relay that is too early is told to bring a newer checkpoint.

**What failed on the way:** A rule for the leader alone was considered. It would have failed when the echo went stale before its
block, or when more messages followed the statement.

**Test:** `a_statement_waits_for_an_echo_so_that_lost_heights_lapse_nothing` in crates/rules/venues/tests/repair.
