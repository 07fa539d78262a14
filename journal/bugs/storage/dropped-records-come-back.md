# Files of records that were dropped could come back out of order

**Found by** the independent check of power cuts, by reading.

**How it showed.** In a test, files that had been dropped were back after a power cut. If an older one returns without a later one, the summaries of the later one are cut off.

**Cause.** Their removal was not synced.

**Fix.** The folder is synced after each.

**Cost.** One sync for each 16 MiB of records.

**What failed on the way.** Nothing.

**Test.** `files_that_were_dropped_do_not_come_back_after_a_power_cut`, in the replica crate.
