# A full disk left an empty key file

**Found by:** the independent check of leads, script `leads/full-disk-leaves-empty-key`.

**How it showed:** After one failed `new-link-key`, the replica exited with `bad_key` at its next start, however much later.

**Cause:** The file was made under its final name, and left there when the write failed.

**Fix:** A key is written to a draft, synced, and then given its name, in Rust and in Python. `init replica` and `new-link-key`
remove their keys if a later file of the same command cannot be written.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `a_command_that_cannot_write_leaves_no_key_behind` in crates/tidewater/tests, and
`test_a_key_file_is_synced_with_its_folder_or_not_left_at_all` in python/tests.
