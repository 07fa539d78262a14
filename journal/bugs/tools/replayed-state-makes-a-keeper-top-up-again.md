# Replayed states made a keeper top up again

Found by an independent test of proven reads.

**How it showed.** A gateway repeated genuine answers from before a top-up, and the keeper made it 17 times.

**Cause.** The keeper forgot what it had sent, and any state of the last 10 s was accepted.

**Fix.** The keeper counts its own top-ups until proven states show them, and a client refuses a state that is older than its last.

**Cost.** A read may wait for a follower that lags.

**Test.** `states_from_before_a_top_up_do_not_make_a_keeper_repeat_it` and `a_proven_read_is_never_older_than_an_earlier_one`.
