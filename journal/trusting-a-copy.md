# When a copy is trusted

Histories, standbys and backups each trusted a copy for its name, its length or its position. The rule is now that nothing is replaced or deleted until its other copy has been synced, read from the disk and shown to contain it. What cannot be shown is kept.

| Question | Choice | What lost, and why |
| --- | --- | --- |
| Is this the history's backup? | A random id in the backup, noted by the history for that path | Checking for a mount point: a backup need not be on one. Letting any backup by hand reset the note: a scheduled one would do so while the disk is away |
| Should a backup have this segment? | Yes, unless a separate mark gives it up | Reading the gateway's tombstones that way, which excused exactly the segments with no other copy |
| When are old copies read? | 1 GiB in each round, and all of them in a backup by hand | All in each round: terabytes every ten minutes |
| Does the ledger contain a standby's old copy? | Its record of the copy's last block has the same stamp | Comparing terms and indexes: five old disks use them again. A new answer from the shipper: its log is purged just when the question arises |
| How does a running standby check itself? | The survey that a start makes, on the janitor's thread, repeated with the log paused if it finds anything | Executing the copy, as a restore does: twice the memory. Always pausing the log: that would show as lag |
| What about a log's last blocks? | Ask the ledger, and keep them with a warning if nobody knows | Cutting at the last block that the replica knew to be committed: a survivor can hold saved blocks past it |
| What if the ledger has replaced them? | Refuse the folder | Cutting them off: a ledger that went back to old disks replaces confirmed blocks too. Asking about the snapshot's block as well: the old disks may be newer than the snapshot |
| Did a backup ever have a segment that it lacks? | Yes if its catalog or tombstones name it, or the history dropped it against that backup's id | The catalog alone: it goes back with an old disk. Assuming so: a new backup then stops retention |
| And a backup from 0.3.0? | Nobody can tell, so `verify` fails and retention goes on | Excusing it, which hides a loss. Comparing the files' times, which a copy changes |
| Is an empty path a first backup, or a bare mount point? | A first backup only if the history's notes go back to its creation and lack the path. The notes travel with its backups | Inferring whole notes from a restore or a good round, and letting a drop by hand confirm: each was beaten. Confirming every new backup: it stops every documented first use. Keeping a hard link to each copy: the mount point is often on another disk than the history |
