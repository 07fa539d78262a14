# A standby deleted the only copy of lost blocks, on an observer's word

**Found by** `a_standby_keeps_the_blocks_that_five_old_disks_have_lost`, in one run of three, before any release had it.

**Cause.** A standby deletes its old copy if the ledger's records have that copy's last block. Records had moved to observers, which keep a block although all five replicas have gone back to old disks.

**Fix.** An observer is asked only once its own records lead from that block to the replicas' present term, with no gap.

**What failed on the way.** Checking that second, and at any observer. Three runs of eight then did not end, probably since the observer replaced its records between the two questions.

**Still open.** An observer's word is still wrong if the replicas reuse the lost block's own term, or if it takes a snapshot at exactly the block that it had reached.
