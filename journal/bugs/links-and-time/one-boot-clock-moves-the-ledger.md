# One replica's boot time moved the ledger's clock a day ahead

**Found by** the independent check of the fix for clocks that go back, script `one-boot-clock-moves-the-ledger`. That fix caused it.

**How it showed.** A follower was restarted in a time namespace whose boot time was a day ahead. It won the next election, and the ledger's clock leapt by a day.

**Cause.** A time namespace shares the kernel's boot id, so the reading in `clock` was believed. No leader's word could lower it, and a new leader trusted its own alone.

**Fix.** A reading from the file gives way to the first that is heard, and until then needs a second replica's. A time namespace's offsets are part of the boot id.

**Cost.** After a restart of all five, two replicas must have kept their readings, where the leader's alone would do.

**What failed on the way.** Nothing.

**Test.** `one_boot_time_that_leaps_at_a_restart_does_not_move_the_ledgers_clock`, in the replica crate.
