# An empty replica cannot check mandates if the operators changed under version 2 (open)

**Found by** an independent tester of the core's fixes, script `operators-replaced-before-upgrade`.

**How it showed.** With three seats replaced since its file and no linked ledger up, an empty replica refused every snapshot until it got a newer file.

**Cause.** It checks replacements from the founding operators, and version 2 kept no signed change of operators.

**Fix.** None: those signatures are gone. The replica logs that it needs the newest file, and notices work when a linked ledger is up.

**Cost.** None.

**What failed on the way.** Nothing was built. The one listed peer's word for the present operators is [what a liar would give](../storage/snapshot-signers-on-one-peers-word.md). Notices that peers hand over would rest on link keys that nobody says are not retired.

**Test.** `an_empty_replica_rejoins_alone_although_version_2_replaced_the_operators`, in the replica crate, is expected to fail.
