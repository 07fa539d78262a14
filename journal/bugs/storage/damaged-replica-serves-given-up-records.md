# A replica with a damaged snapshot served records that an override gave up

**Found by** an independent test of replicas, disks and power cuts. 0.3.0 has it too.

**How it showed.** As a healthy follower it served 20 lost transfers, under block numbers that held other things.

**Cause.** Only the replica's own snapshot was compared with the new term, and that had been set aside.

**Fix.** Whenever a state is loaded, the newest record's number, term and stamp are compared with that state's restores. If they cannot be of its history, the records and summaries are dropped.

**Cost.** A start reads one more file of up to 16 MiB. After several restores on different branches, a record can still fit by chance.

**What failed on the way.** Dropping any records from before the last restore is simpler, but would lose sound ones if `records/` had failed since that restore. It was not built.

**Test.** `records_that_were_given_up_are_dropped_although_their_snapshot_is_damaged` and `a_state_excludes_the_records_of_other_histories_and_none_of_its_own`.
