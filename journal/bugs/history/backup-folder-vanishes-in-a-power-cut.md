# A history's new backup folder vanished in a power cut

**Found by** an independent test of power cuts and failing disks.

**How it showed.** The backup's disk lost power after retention had dropped the originals, and came back empty.

**Cause.** The folder was synced, but the one above it never was.

**Fix.** A backup, a restore, a drop and a start sync the folder and all those above it on the same disk, whoever made them.

**Cost.** A few syncs each time.

**Test.** `a_backups_folder_is_on_the_disk_before_anything_is_copied_to_it` in `crates/access/history/tests/history/traced.rs`.
