# Records that were given up outlasted a kill

**Found by** the independent check of power cuts, script `power/given-up-records-kept`.

**How it showed.** A replica that was killed while it rebuilt served over 400 records of transfers that the ledger did not have.

**Cause.** Setting the snapshot aside was durable, but that the records must go was only a flag in memory. A running replica also checked only its snapshot
against a leader from after an override, and not the blocks that it had executed since.

**Fix.** The note `records-disowned` is synced before the snapshot is set aside or replaced, and removed once the records are gone. The check covers every
block that the replica takes for committed.

**Cost.** One synced write before a rebuild.

**What failed on the way.** Nothing.

**Test.** `records_and_summaries_that_were_given_up_do_not_outlast_a_kill_during_the_rebuild`, in the replica crate. `a_running_replica_gives_up_what_it_executed_after_its_snapshot`, in the consensus crate.
