# One restore skips terms twice

**Found by.** The test `a_backup_of_a_history_that_the_survivors_gave_up_yields_to_them`, which failed once in CI.

**How it showed.** A restored group elected a leader, and half a second later skipped terms again. Its ledger counted two restores, and its term was 1.6 s ahead of the clock.
A second restore soon afterwards got a lower term, so `restore` refused a backup of the first history.

**Cause.** A slow replica took its reports when only the new leader had the first entry of the new term. That looks like one survivor of a later history, which calls for a skip.

**Fix.** A replica that sees a log a whole restore ahead of its own waits up to 5 s before it skips. If the entry spreads, it takes its floor from the leader.
Telling the two cases apart by the replicas' votes was rejected: a backup that is placed by hand can have the survivors' term, and the restore would then pass unnoticed.

**Cost.** Restoring a backup from before an earlier restore, beside survivors, can take 5 s longer. A group that needs over 5 s for one entry can still skip twice, which is safe.

**Test.** `a_replica_that_joins_a_restore_during_its_first_election_skips_no_more_terms`. Three of its sixty seeds fail without the fix.
