# A reader of records passed over a restore

**Found by:** the independent check of guards, script `guards/records-skip-after-restore`.

**How it showed:** It waited until the new blocks passed its own, and never saw an acknowledged transfer.

**Cause:** Records were joined by number alone, and a restore uses numbers again.

**Fix:** `Records::next` fails when the term has skipped and the record lacks the `restored` event. It also asks each new server's status,
so that it fails at once and not when the numbers meet.

**Cost:** One more call on each reconnection.

**What failed on the way:** Nothing.

**Test:** `records_fail_once_a_restore_has_undone_the_last_one`.
