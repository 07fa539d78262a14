# Observers that were catching up freed no held log

**Found by** two independent tests, of the limits and of the replicas, in 0.5.0.

**How it showed.** Both observers returned with `held/` a little over half full, and gained steadily. It filled all the same, and 2,200 blocks had no records.

**Cause.** An observer reported a block only once a shipment had reached the end of the log.

**Fix.** Every shipment counts. The report is the lesser of the synced log and the synced records, since the log alone would count blocks whose records cannot be written.

**Test.** `observers_that_are_catching_up_free_the_log_as_they_go` and `records_that_cannot_be_written_for_minutes_are_all_written_in_the_end`.
