# A lost fill stands after a third restore

**Found by.** An independent test of the fixes to the history, which had caused it.

**How it showed.** The venue was restored from an old backup, then from a copy of the branch that it had left, and then from a copy of the second branch. Fills of both branches stood.

**Cause.** Each revival cancelled some restores for every earlier entry. Together, two revivals cancelled all three for an entry of the first branch.

**Fix.** Restores and revivals are applied in order, and a revival gives an entry back no more than it had when that branch was left.

**Cost.** None.

**Test.** `an_entry_that_came_back_is_lost_again_when_the_other_branch_comes_back`.
