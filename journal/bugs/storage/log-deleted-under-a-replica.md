# A replica whose log was deleted went on confirming writes

**Found by** an independent test of replicas, disks and power cuts. 0.3.0 has it too.

**How it showed.** `log-*` was removed under all five. They confirmed 20 more transfers, and had no log after a restart.

**Cause.** An open file takes writes after it has lost its name.

**Fix.** Each write looks for its segment before it completes, and once a second for every segment and the snapshot's files. It writes back any that is missing, from the open file.

**Cost.** One more `open` and `close` for each sync, which was not measured. A file that is replaced or emptied in place is not noticed this way.

**Test.** `a_write_to_a_deleted_segment_completes_only_once_that_is_written_back` and `every_other_deleted_file_is_written_back_within_a_second`.

**What a test of the fix found.** A deleted part stopped the replica when the next snapshot dropped it, and a replica with no leader wrote nothing back. A missing file is now no error to remove, and publishing a snapshot or closing the store writes files back.
The tests are `deleted_files_stop_no_snapshot_or_purge` and `deleted_files_are_written_back_at_a_close`.
One that was killed still lost them, so a replica with no leader now looks each second: `replicas_with_no_leader_write_back_their_deleted_files`. A kill within that second is like a deletion just after the kill, and leaves a lost disk.
