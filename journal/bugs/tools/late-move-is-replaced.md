# A second move took the place of one whose answer was late

**Found by:** the [check of every promise](../../checking-every-promise.md), before sub-accounts were released.

**How it showed:** While relays were down, a lien accepted a second `move_collateral`. The first one's drop then went to the second one's
destination, or the first one's refusal ended the second, whose units stayed free with the source. Nothing left the family, but an account
that expected margin got none. `moves_arrive_once` objected 5 times in a run with 313 moves, and 6 times in one with 277.

**Cause:** A move could be replaced once its deadline had passed. That deadline limits when the venue acts, and not when its answer arrives.

**Fix:** A move stays until it is answered. The venue gives no answer only if the release's seizures take the whole claim, and the lien
outlives that only if it has been topped up since. So a move can be replaced once seizures have taken all that its lien held when it began.

**Cost:** None. A move stores an amount in place of a height.

**What failed on the way:** Nothing. Forbidding every replacement would have left such a topped-up lien unable to move.

**Test:** `a_move_whose_answer_is_late_is_not_replaced`.

**Since then:** the venue [answers every move by name](move-takes-another-answer.md), so none is ever replaced.
