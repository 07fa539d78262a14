# A dead feed puts an old deficit on a newcomer

**Found by.** An independent test of the fixes to the money rules.

**How it showed.** A dead feed with $200 of open interest delayed a write-down by 80 s, and a newcomer who won nothing in the end gave $2,888. It gave as much when the winner held $220,000 in a halted market with no feed.

**Cause.** [An earlier fix](write-down-goes-by-a-dead-mark.md) waits for any mark in doubt that has open interest, and takes no gain that rests on one. Trading goes on meanwhile.

**Fix.** From version 6 a write-down waits for no mark, and [is corrected](../../gains-when-a-loss-arises.md) when the mark returns.

**What failed on the way.** Version 5 waits only if more than 1% of the pools is at stake. A larger market still delayed it, and a winner whose whole gain rested on a missing mark gave nothing.

**Test.** `a_dead_feed_leaves_no_loss_to_a_newcomer`, and the venue's `corrections`.
