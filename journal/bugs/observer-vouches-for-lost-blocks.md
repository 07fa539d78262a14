# A standby deleted the only copy of lost blocks, on an observer's word

**Found by** `a_standby_keeps_the_blocks_that_five_old_disks_have_lost`, in one run of three, before any release had it.

**Cause.** A standby deletes its old copy if the ledger's records have that copy's last block. Records had moved to observers, which keep a block although all five replicas have gone back to old disks.

**Fix.** The records must also lead from that block to the replicas' present term, with no gap.

**Still open.** An observer's word is still wrong if the replicas reuse the lost block's own term, or if it takes a snapshot at exactly the block that it had reached.
