# A copied folder and two damaged disks stop a ledger

**Found by** the simulator, seed 59151 at `95aa2911`. It has not been shown on real processes.

**How it showed.** Three of the venue's replicas stayed in doubt after the faults had healed, so it committed nothing. Two sound ones still held its blocks.

**Cause.** By the log, a copy of one replica's folder was started during an outage. That replica later served in a majority, and then heard from a late peer that it had run from another folder.
It took its own folder for old, just as two other disks were damaged. Three that have lost data wait for an operator. But the copy had reached only that one peer and never got a floor, so the first folder lacked nothing.

**Fix.** A superseded folder counts as lost only if the later incarnation was [admitted](fenced-old-folder-counts-as-intact.md), which three peers record before it acknowledges anything. It still
rejoins. A folder from before admissions were recorded counts as lost either way.

**What failed on the way.** The first guess was that the simulator had spoiled three disks, and should count a copied folder among its two. The log shows otherwise, so the simulator is unchanged.

**Test.** `a_folder_whose_copy_never_got_a_floor_does_not_count_as_a_third_lost_disk` and `a_folder_whose_copy_acknowledged_a_block_counts_as_a_third_lost_disk`, in the consensus crate. The seed passed with this change alone.
