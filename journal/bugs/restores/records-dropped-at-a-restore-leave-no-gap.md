# A history named no gap if a ledger had dropped its records exactly up to a restore

**Found by:** a lead of the work on [uncompared-blocks-stand-outside-the-gap](../history/uncompared-blocks-stand-outside-the-gap.md).

**How it showed:** By reading, and then in a test. The history could compare none of its blocks with the restored ledger's, and yet took them all to stand. A
survivor begins a new file of records at the restore, so they can end there.

**Cause:** Records that start just after the last kept block were taken to start at a backup's snapshot, whose blocks had all committed.

**Fix:** That is believed only within ten minutes of the restore. Later, the blocks that could not be compared are a gap.

**Cost:** A history that was away for longer names that gap after a sound restore too, if the backup's snapshot was of its very last block. A replica that is
set to keep under ten minutes of summaries can still hide such a loss.

**What failed on the way:** Naming the gap every time would put one in each history after a plain restore from such a backup.

**Test:** `records_that_start_just_after_an_old_restore_are_not_taken_to_start_at_its_snapshot` in `history`.
