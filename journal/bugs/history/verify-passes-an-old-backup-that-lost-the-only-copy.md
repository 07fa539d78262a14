# `verify` passed a backup from 0.3.0 that had lost the only copy of a segment

**Found by** an independent test of backups.

**How it showed.** It listed the segment as `dropped` and exited with 0, though a restore of that range failed.

**Cause.** Only `backup.id` made a folder a backup, and a retired one never gets that file.

**Fix.** A folder is also a backup if no gateway has opened its live file, which SQLite's journal mode shows, and no restore has made it.

**Cost.** A folder that 0.3.0 restored lists its dropped segments as `missing` until a gateway starts on it.

**Test.** `an_old_backup_that_loses_the_only_copy_of_a_segment_shows_it_missing` in `crates/access/history/tests/history`.
