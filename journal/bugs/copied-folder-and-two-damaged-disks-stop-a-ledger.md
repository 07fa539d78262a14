# A copied folder and two damaged disks stop a ledger (open)

**Found by** the simulator, seed 59151 at `95aa2911`. It has not been shown on real processes.

**How it showed.** Three of the venue's replicas stayed in doubt after the faults had healed, so it committed nothing. Two sound ones still held its blocks.

**Cause.** By the log, a copy of one replica's folder was started during an outage. That replica later served in a majority, and then heard from a late peer that it had run from another folder.
It took its own folder for old, just as two other disks were damaged. Three that have lost data wait for an operator. Whether that folder could safely have counted was not worked out.

**Fix.** None was tried, since it was found too late.

**Test.** `a_copied_folder_and_two_damaged_disks_do_not_stop_a_ledger`, in the simulator's crate, is expected to fail.
