# A dead feed puts an old deficit on a newcomer

**Found by.** An independent test of the fixes to the money rules.

**How it showed.** A dead feed with $200 of open interest delayed a write-down by 80 s, and a newcomer who won nothing in the end gave $2,888. It gave as much when the winner held $220,000 in a halted market with no feed.

**Cause.** [An earlier fix](write-down-goes-by-a-dead-mark.md) waits for any mark in doubt that has open interest, and takes no gain that rests on one. Trading goes on meanwhile.

**Fix.** In part. A write-down waits only if more is at stake at the worse values than the loss that the venue tolerates, 1% of the pools.

**What remains.** A larger market still delays it, and a winner whose whole gain rests on a missing mark gives nothing. Undoing the earlier fix would write down losers instead. Of the [fuller fixes](../gains-when-a-loss-arises.md) that were built, one holds: write down at once, and correct the shares when the mark returns. It is still a prototype.

**Test.** `a_write_down_waits_for_no_mark_with_little_at_stake`. Expected to fail: `a_dead_feed_leaves_no_loss_to_a_newcomer`.
