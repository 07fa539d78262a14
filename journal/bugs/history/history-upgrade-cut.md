# A power cut could destroy a history as its conversion ended

**Found by:** the independent check of power cuts, script `power/history-upgrade-cut`.

**How it showed:** The new file lay beside the old one's journal, which SQLite then rolled back into it.

**Cause:** The folder was not synced between removing that journal and renaming the new file.

**Fix:** It is now.

**Cost:** One sync.

**What failed on the way:** Nothing.

**Test:** `the_old_files_journal_is_gone_from_the_disk_before_the_new_file_takes_its_name` in `history`.
