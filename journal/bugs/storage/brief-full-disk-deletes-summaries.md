# A moment of full disk deleted summaries

**Found by** an independent test of replicas and observers, in 0.5.0.

**How it showed.** Another file left 5 MiB free for 3 s. Summaries fell from 20 MiB to 1 on both observers.

**Cause.** Their bound was a tenth of the free space at that instant. A replica likewise gave up entries at the first copy that failed.

**Fix.** The bound is a tenth of the disk's size. A replica tries a failed copy again, and puts off two purges for it.

**Test.** `a_moment_of_full_disk_deletes_no_summary` and `a_moment_of_full_disk_lets_no_held_block_go`.
