# Long commands filled the log

**Found by** the independent check of power cuts, script `power/long-commands-fill-the-log`.

**How it showed.** A key with no funds sent refused commands of 20 KB. All five logs passed a gigabyte in 20 s, and the replicas stopped with `disk_full`.

**Cause.** The log is purged only behind a cut, and a cut was due only after 65,536 steps. Such a command is one step.

**Fix.** A cut is also due after 16 MiB of blocks. The count starts again wherever a cut is due, and every snapshot is at such a block, so
replicas agree on it without storing it. The state does not change, so it needs no new version of the rules.

**Cost.** A flood of long commands causes a cut each second, as a busy ledger has anyway.

**What failed on the way.** Nothing.

**Test.** `long_commands_that_take_no_effort_bring_cuts_at_the_same_blocks_on_every_replica`, in the replica crate.
