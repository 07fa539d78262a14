# Once `records/` was deleted under a running replica, later records were lost too

**Found by** the independent check of the core, script `records-deleted-loses-later-blocks`, and before that by reading.

**How it showed.** 40 of 40 transfers that were confirmed after the deletion were in no replica's records. Nothing was logged or counted.

**Cause.** The replica kept writing to the deleted file until that was full, which takes hours on a quiet ledger. Summaries did the same.

**Fix.** Each write first checks that the file is still in its folder, with the size that it should have. If not, the write fails as on a bad disk: it is logged and counted, and
tried again in a new file. Readers are told of the gap.

**Cost.** One more `open` and `stat` for each write, at most 100 a second.

**What failed on the way.** Nothing.

**Test.** `records_go_on_after_their_files_are_deleted_or_emptied_under_a_running_replica`, in the replica crate.
