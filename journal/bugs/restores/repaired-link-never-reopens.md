# A repaired link never reopened

**Found by.** The simulator's seeds 700701 and 770494, and then an independent test on real processes.

**How it showed.** With `backlog_max` results of seizures unacknowledged at a repair, each end refused the other's proofs for good. In seed 770494 the venue had been restored, so it stayed paused too.

**Cause.** The repair sends those results again, and the venue takes none without an echo. The collateral ledger echoes only an urgent lane that it has applied in full.
That lane held the venue's `Runs`, which it refused for want of room for a reply, though `Runs` gets none. A trace of release 0.3.0 shows this in both seeds: 10 and 8 results waited, with a limit of 8.

**Fix.** Only a proof with a new seizure needs room. The venue sends no seizure until it has applied the statement, and by then it has taken every result.
This is the leader's rule, so it holds under every version.

**Cost.** None.

**Test.** `a_link_reopens_however_many_results_its_repair_sends_again`, and both seeds in `a_link_reopens_when_it_is_repaired_just_after_a_long_outage`.
