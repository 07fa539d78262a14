# A history that root restored stopped the gateway

**Found by:** reading systemd's manual, and running the runbook as root.

**How it showed:** The restore exited with 0, and the gateway then failed at each start with "attempt to write a readonly database".

**Cause:** The unit had a dynamic user, so only root could restore. The new files were root's, and systemd changes no owners while the top folder has the right one.

**Fix:** The unit has a fixed user, who can also own a backup folder. When root runs `history backup`, `restore` or `drop`, whatever it wrote goes to each folder's owner.
Running the command as that owner was rejected, since it may then be unable to read a backup that is root's.

**Test:** `roots_new_files_go_to_the_folders_owner_and_no_others_do`, which needs root.
