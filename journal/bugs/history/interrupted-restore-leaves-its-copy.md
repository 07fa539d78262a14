# An interrupted restore left its copy behind

**Found by** an earlier test of the operators' tools.

**How it showed.** A `.copy-*` folder stayed in the data folder for good.

**Cause.** Only the command that made it would remove it.

**Fix.** A backup or restore locks its temporary folder, and first removes the unlocked ones in the same place.

**Cost.** None. Those that earlier releases left are kept, since they have no lock.

**Test.** `only_the_copies_of_commands_that_were_killed_are_removed`.
