# Two restores of one backup shared their terms

**Found by** the independent check of operators' procedures, script `operators/restore_twice_same_terms`.

**How it showed.** Three replicas that were restored from a history that had been given up outvoted two survivors. An acknowledged lien was gone, and one from the other history was back.

**Cause.** Both restores skipped the same number of terms from the same backup, so Raft took two different logs for one.

**Fix.** The next term is no lower than the time in microseconds, and has a random part, so the later restore is ahead. A backup that is ahead of the
survivors by a restore, as a rehearsal's is, does not overwrite them: the restored replicas wait. `operator restore` also compares the backup's list of
restores with a survivor's, which covers two histories to which an earlier release gave the same terms.

**Cost.** Terms after a restore or an override have sixteen digits. Survivors that missed an earlier restore must be emptied by hand.

**What failed on the way.** Replicas cannot tell apart two histories to which an earlier release gave the same terms. Only the command can, and only while a survivor answers reads.
So such a backup now [yields to any better log](released-restores-share-terms.md).

**Test.** `a_backup_of_a_history_that_was_given_up_yields_to_the_survivors` and `a_backup_of_a_rehearsal_does_not_overwrite_the_survivors`,
in `crates/runtime/consensus/tests/consensus/restoring.rs`.
