# A failed sync during sealing lost a whole segment

**Found by** an independent test of power cuts and failing disks.

**How it showed.** The disk filled at the sync of the catalog's new row. After a restart the segment was `missing`, and its rows had left the live file.

**Cause.** The sealer took the failed commit for one that had not happened, and removed the pending file. At the next start SQLite recovered the commit from its log, and the rows were deleted with no look at the file.

**Fix.** A pending file is removed only after a later commit has been synced. Sealed rows are deleted only while their segment is there and this process has read it back, or if it was dropped on purpose.

**Cost.** A start in the middle of deleting reads that one segment. Rows that are kept are not served while their segment is absent, and no command rebuilds a segment from them.

**Test.** `the_file_of_a_commit_that_failed_stays_until_a_later_commit_succeeds` and `sealed_rows_stay_in_the_live_file_while_their_segment_is_missing_or_damaged` in `crates/access/history/tests/history/copies.rs`, and `a_commit_is_on_the_disk_before_the_file_of_a_failed_one_is_removed` in `crates/access/history/tests/history/traced.rs`.
