# One low final block stalled a guardian

**Found by** an independent test of the vault's fixes.

**How it showed.** A node answered `finalized` once with block 0. The guardian then read every block of the chain in one call, and meanwhile cancelled nothing and showed no problem.

**Cause.** A follower goes back with its node, and then read all blocks after that one as not yet final.

**Fix.** After 256 such blocks it asks again which is final, and ends the round if it has reached that. A fixed limit would blind it while a chain really does not finalize.
The follower has dropped its checked logs by then, so it goes on as after a first start.

**Test.** `one_low_final_block_does_not_make_a_guardian_read_the_whole_chain`.
