# After a start on an empty disk, an old copy passed for intact

**Found by** an independent test of replicas, disks and power cuts. 0.3.0 has it too.

**How it showed.** Three replicas lost their folders and restarted, so the ledger waited. An operator put back earlier copies, and the ledger went on without 20 confirmed transfers, and with no restore.

**Cause.** A start that found a loss deleted the witness. The loss was then noted only in the folder, which was replaced.

**Fix.** The witness is renamed, and stays until the replica has a floor. It vouches for nothing, but a folder that lacks its write is still old.

**Cost.** None. A copy at another path is still not compared with it. Nor is one whose log begins at a higher write number, as that of a folder from before an earlier wipe can.

**Test.** `old_copies_do_not_end_the_wait_of_empty_disks` and `a_copy_is_still_old_after_starts_on_an_empty_disk_and_on_that_copy`.

**What a test of the fix found.** Running `--found` on the lost folders forgot the witness, so copies that were put back afterwards lost transfers. The witness now stays, and the new folder gets a copy of it, `founded-again`, which excuses that folder alone from holding its write.
The tests are `old_copies_are_noticed_after_lost_folders_were_founded_again` and `a_group_can_be_founded_again_on_the_same_machines`.
