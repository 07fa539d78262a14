# A damaged live file replaced its sound backup

**Found by** an independent test of the history.

**How it showed.** One bit flipped in a row of `heads`. The next backup copied it, and `verify` and `restore` exited with 0, but the gateway started on neither file.

**Cause.** `VACUUM INTO` copies values without knowing their checksums, and `verify` read only segments.

**Fix.** `integrity::check` reads every row and link of a live file. A snapshot must pass it before it takes its name, in a backup or a restore. `verify` runs it too, and so does a drop, on the backup's file.

**Cost.** Each backup reads its snapshot once more, and for that time holds a second index of heads and recent orders. While the live file is damaged there is no new backup, and `TidewaterHistoryDamaged` fires.

**Test.** `a_live_file_with_any_row_damaged_or_lost_is_not_verified_backed_up_or_restored` in `crates/access/history/tests/history/copies.rs`.
