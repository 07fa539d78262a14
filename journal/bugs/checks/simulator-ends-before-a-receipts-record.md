# The simulator ended a run before it had read the block of its last receipt

**Found by** the simulator: seed 20420 at commit 6e62f02a.

**How it showed.** The audit found `acknowledgement_lost` on the venue, at block 397.

**Cause.** The simulator's own. Its operators confirm suspect prices to the very end of a run, but it read the venue's records only up to a block
that it had chosen earlier. A `ConfirmPrice` got its receipt from block 397 at 10.935 s, and the run ended at 10.947 s with records up to block 396.
The audit takes a receipt with no record for a loss. With the fix below as the only change to d29b4e84, the seed runs as before until 10.947 s, reads block 397, and passes.

**Fix.** A run ends only once it has read every block that a receipt has named. A command that is missing from its block fails the run as before,
and so does a block that never comes.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_run_ends_only_once_the_block_of_its_last_receipt_has_been_read` in the simulator, with the command in its block and without.
