# Two observers each left the wait to the other

**Found by:** a developer, when `observers_wait_for_the_two_replicas_that_alone_hold_their_next_block` failed in about one run of twenty.

**How it showed:** Both observers restarted while the only two replicas that held their next blocks were down. Neither waited. Both began again from a later base, and about 850 blocks never got a record, although the two replicas returned.

**Cause:** An observer did not wait if the other's records went past the end of its own log. But an observer writes its log lazily, so after a kill its records can be ahead of it. In a traced run both logs ended at block 292 and both observers had records through 316, so each took the other to be further on.
The rule was also too weak where one really was a little further on. That one alone then waited, and losing its disk cost the records.

**Fix:** An observer skips to a base only if another has reached that base and lacks none of the blocks on the way. Otherwise it waits, for as long as the base will last.

**Cost:** Both observers now wait in this case, so the queries of both go stale until the replicas return or are replaced. Before, that happened only if they had stopped at the same block.

**What failed on the way:** Nothing. Comparing the other's records with its own would have ended the tie, but would still have left the blocks to one observer.

**Test:** `an_observer_waits_although_the_other_has_the_first_of_the_blocks_that_it_would_skip`.
