# Observers waited only 5 s for the last replicas that held their log

**Found by** an independent test of observers, before 0.5.0.

**How it showed.** Three replicas had lost their held log, and the other two were down when the observers returned. The observers skipped blocks that those two had.

**Cause.** Waiting had a fixed limit, since every block that passes meanwhile lacks a state to begin from.

**Fix.** A replica whose held log has a gap keeps the snapshot after it. An observer waits while one of those has room, unless another observer has the block.

**Test.** `observers_wait_for_the_two_replicas_that_alone_hold_their_next_block`.
