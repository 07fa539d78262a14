# A restart made a replica forget that it was restored

**Found by** a reading of the code, and then reproduced in the consensus crate.

**How it showed.** Three restored replicas set their backup aside for the survivors' state, and rebooted before they had fetched it. They then counted as three lost disks, and the ledger waited for an operator.

**Cause.** A backup's mark is its vote, which the first floor replaces. After that only the process remembered the restore.

**Fix.** A marked folder gets the file `restored` when it starts, and keeps it until it has caught up.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_restore_goes_on_if_its_replicas_restart_after_setting_the_backup_aside` in the consensus crate.
