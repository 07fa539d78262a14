# Keys in a new folder vanished in a power cut

**Found by:** the independent check of power cuts, script `power/keys-in-an-unsynced-folder`.

**How it showed:** Keys from `keys new`, `init replica`, a gateway and Python, and the whole folder of `up`, were gone after a cut
on a disk that keeps only what was synced.

**Cause:** A file and its own folder were synced, but not the folders that had just been made above it. Python synced no folder.

**Fix:** Folders are made by `host::create_durably`, which syncs each new name. The same goes for `plan-repair`, a gateway's
history, an audit's saved files and Python's statements.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `each_new_folder_above_a_key_is_synced` in crates/tidewater/tests, and
`test_a_key_file_is_synced_with_its_folder_or_not_left_at_all` in python/tests.
