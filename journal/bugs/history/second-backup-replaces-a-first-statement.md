# A restore from a second backup replaced a day's first statement with a later one

**Found by:** following up a lead.

**How it showed:** A gateway made the day's statement again, and a second backup took that one. A restore from it set the first aside, as a `.replaced-` file.

**Cause:** A restore assumes that the backup's statement is the earlier.

**Fix:** A restore, and a backup by hand, read the venue's stamp in both statements and keep the earlier. One that cannot be decoded comes last. With equal stamps, the one with a checksum stays.

**Test:** `a_restore_from_a_second_backup_keeps_the_days_first_statement` in `history`.
