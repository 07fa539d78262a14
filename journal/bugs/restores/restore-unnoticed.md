# A restore from a damaged folder's backup went unnoticed

**Found by** the independent check of operators' procedures, script `operators/restore_unnoticed`.

**How it showed.** The link stayed fresh, `doctor` found nothing, and the next order got the number of one that was lost.

**Cause.** A restore skipped from the backup's vote, which damage had left behind its snapshot. A backup that was put in place by hand skipped nothing.

**Fix.** It counts from the highest term in the vote, log and snapshot. `operator backup` also marks its copy, so a group that needs the copy
skips terms however it was put in place.

**Cost.** Terms after a restore or an override have sixteen digits.

**What failed on the way.** Nothing.

**Test.** `a_restore_is_noticed_if_damage_has_left_the_backups_vote_behind_its_snapshot` and
`a_backup_that_is_put_in_place_by_hand_is_noticed_if_the_group_needs_it`, in `crates/runtime/consensus/tests/consensus/restoring.rs`.
