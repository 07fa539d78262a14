# An undone fill followed a snapshot of the restored ledger

**Found by:** an independent tester of this round's fixes, with `undone-update-follows-a-restored-snapshot`.

**How it showed:** New readers got a snapshot in the restored term, and then a fill that the restore had undone.

**Cause:** A snapshot comes on another connection, which can reach the restored ledger first. Updates were chosen by block number alone.

**Fix:** No update is sent that is older than the last step that its reader was given.

**Cost:** None.

**What failed on the way:** The stamp of a resumed place cannot serve, since a mark's may be later than the next update's.

**Test:** `no_undone_update_follows_a_snapshot_of_the_restored_ledger`.
