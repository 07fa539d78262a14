# A restore of one machine at a time went unnoticed

**Found by** the independent check of operators' procedures, script `operators/restore_one_at_a_time`.

**How it showed.** One slow machine was restored, and the other four elected a leader without it. The link stayed fresh, `doctor` found nothing, and the next order got the number of one that was lost.

**Cause.** Only a restored replica skipped past the survivors' logs. The empty ones took the backup's term plus a million, which was too little.

**Fix.** Reports say whether a replica is restored, and every replica that takes a floor applies the same rule to all five.

**Cost.** Terms after a restore or an override have sixteen digits.

**What failed on the way.** Nothing.

**Test.** `a_restore_is_noticed_if_the_others_elect_a_leader_without_the_restored_replica`, in `crates/runtime/consensus/tests/consensus/restoring.rs`.
