# A restart left a false gap in the summaries

**Found by** the independent check of power cuts, script `power/false-gap-in-summaries`.

**How it showed.** With a small `--records-mib`, histories listed gaps although nothing had been dropped.

**Cause.** A restart cuts the summaries back to the snapshot's block. If that block's summary had been left out as empty, the file ended earlier than the next began.

**Fix.** When they are cut back, they end with an empty summary of that block.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_restart_from_a_snapshot_that_is_older_than_every_record_leaves_no_gap`, in the replica crate.
