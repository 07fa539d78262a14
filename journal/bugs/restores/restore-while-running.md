# `restore` ran beside a leader that the file did not list

**Found by:** the independent check of the operators' tools, script `operators/restore_while_running`.

**How it showed:** With a file from before a replacement, a restore of one replica succeeded, and starting it froze a healthy
link.

**Cause:** It looked only for a replica that said that it led.

**Fix:** A follower that names a leader counts too. It looks for two seconds, so that survivors have time to notice that theirs
has gone.

**Cost:** A refusal takes two seconds.

**What failed on the way:** Nothing.

**Test:** `only_a_sound_backup_of_a_stopped_ledger_is_restored_and_only_into_an_empty_folder` in crates/tidewater/tests.
