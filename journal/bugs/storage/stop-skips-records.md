# A stop took a snapshot over records that it dropped

**Found by** the independent check of storage, script `storage/stop-skips-records`.

**How it showed.** After SIGTERM with a slow sync, a replica's records had a lasting gap.

**Cause.** Once the records were closed, a write dropped its blocks and reported success, while replication still ran and took a snapshot.

**Fix.** A snapshot that waits for closed records is never installed.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_replica_that_is_stopping_takes_no_snapshot_over_records_that_it_drops`, in the replica crate.
