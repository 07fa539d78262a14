# `relay --once` said that it had carried nothing, and exited with 1, after its messages were committed

**Found by** running the tests again and again while the venue's replicas were held at random, which caused elections.

**How it showed.** `a_relay_or_a_refresh_that_missed_one_ledger_does_not_say_that_nothing_changed` got status 1, which means that nothing changed.

**Cause.** A lane's messages counted only if each was answered as news, and all were then seen committed under the same leader. An election lost the
count of those that the old leader had committed. So did a delivery that was sent twice, and any error half way through a backlog. The status followed the count.

**Fix.** The count goes up to the cursor that was committed, whoever leads, and takes in deliveries that were answered as duplicates.
The status is 4 once any message has been delivered, whether or not it was seen committed.

**Cost.** A message that another relay delivered at the same moment is counted too.

**What failed on the way.** Nothing.

**Test.** `carrying_once_counts_what_a_leader_committed_before_it_died` and `carrying_once_says_that_it_delivered_though_it_saw_nothing_committed`.
