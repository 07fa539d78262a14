# With one replica down, a history could not pass a gap

**Found by:** the independent checks of the history and of the record of requests, scripts `history/stuck-with-one-replica-down` and
`record/history-stuck-while-a-replica-is-down`.

**How it showed:** A new history stayed at block 0, with no error, until the fifth replica was back.

**Cause:** A reader of records gave a block up only when all five replicas had said in a row that they lacked it.

**Fix:** After 10 s, a majority's word will do, once each of the others has been tried. The history goes on at the replica that has most, and does not
wait again if more has been dropped meanwhile.

**Cost:** Blocks that only a replica which stays down still has become a gap.

**What failed on the way:** Nothing.

**Test:** `records_are_gone_once_a_majority_has_pruned_them_and_the_rest_stay_silent` in `client`.
