# A short failure of `records/` after a restore lost the restored state

**Found by** an independent test of replicas, disks and power cuts. 0.3.0 has it too.

**How it showed.** `records/` was full for 3 s, and no replica had `restored-state` afterwards.

**Cause.** The write was tried once.

**Fix.** The export stays in memory, and is tried again each second.

**Cost.** The whole export is in memory until it is written. A replica that restarts before then, with a later snapshot, still loses it.

**Test.** `the_state_after_a_restore_is_kept_although_the_records_disk_is_full_for_a_while`.
