# `history drop` trusted a copy that was not on the disk

**Found by** an independent test of power cuts and failing disks.

**How it showed.** Segments were put in the backup with `cp`, and then dropped. After a power cut the copies were damaged.

**Cause.** The copy was verified from the page cache, and never synced.

**Fix.** A drop first syncs the copy, the backup's live file and their folders. It then evicts those files from the page cache, and reads them back. `backup` and `restore` do the same with a segment that they adopt or write. A symbolic link to the original does not count as a copy.

**Cost.** A sync and a read from the disk for each segment that is copied or dropped.

**Test.** `a_backup_that_another_tool_made_is_on_the_disk_before_the_first_segment_is_dropped` in `crates/access/history/tests/history/traced.rs`.
