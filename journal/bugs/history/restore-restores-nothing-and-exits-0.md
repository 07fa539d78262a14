# `history restore` restored nothing, and exited with 0

**Found by** an independent test of the history.

**How it showed.** A gateway had been started in the folder first, or its live file was empty.

**Cause.** A restore went by the folder's own catalog, and never compared it with the backup's.

**Fix.** It fails if the backup has entries that the live file lacks. An empty live file counts as none, for a restore and for a start.

**Cost.** Mending from the backup of a history that has since diverged still copies the shared segments, but succeeds only with their range.

**Test.** `a_restore_fails_if_the_folder_has_a_new_or_an_earlier_live_file`, `an_empty_live_file_counts_as_none` in `crates/access/history/tests/history`.
