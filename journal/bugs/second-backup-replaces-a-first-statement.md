# A restore from a second backup can replace a day's first statement with a later one

**Found by:** following up a lead.

**How it showed:** A gateway made the day's statement again, and a second backup took that one. A restore from it set the first aside, as a `.replaced-` file.

**Cause:** A restore assumes that the backup's statement is the earlier.

**Fix:** None has been tried. The restore should compare the venue's stamps in the two, which `history` cannot yet read.

**Test:** `a_restore_from_a_second_backup_keeps_the_days_first_statement` in `history` is expected to fail.
