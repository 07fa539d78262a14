# A stop ahead of its entry was dropped in a gap

**Found by** an independent test of orders.

**How it showed.** The mark jumped past both. The stop was cancelled, and the entry then filled.

**Cause.** A position that had yet to open was taken for one that was gone.

**Fix.** From version 5 the stop is parked, unfired, if the account has a possible entry in that market. The fill that opens the position puts it back. Marking it fired would have closed the position at any mark.

**Cost.** One lookup when an account with reduce-only orders opens a position.

**Test.** `stops_ahead_of_their_entry_wait_through_a_gap_and_then_go_by_the_mark`.
