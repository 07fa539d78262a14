# A read after a sleep called an old block fresh

**Found by** reading, and then the independent check of known faults, script `known/j9-read-after-sleep`.

**How it showed.** All five replicas were paused for 3 s with a block in flight. Linearizable reads then gave that block, and called its link fresh.

**Cause.** A block's age was counted from its execution, which came after the pause.

**Fix.** A read also waits for a block whose stamp is within `stale_after` of the ledger's clock when the read arrived. Each replica already follows that clock on its boot time.

**Cost.** Reads wait longer, and may be refused, while a commit takes longer than `stale_after`.

**What failed on the way.** Nothing.

**Test.** `a_block_that_was_in_flight_during_a_sleep_does_not_pass_for_a_new_one`, in the replica crate.
