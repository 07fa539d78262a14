# The hold on withdrawals misses a forgotten ledger and a late activation

**Found by.** An independent test of repairs.

**How it showed.** Cash was paid twice when its first payout was on a ledger added after the backup, and when version 5
was activated after a link was suspended or between two links' repairs.

**Cause.** `unrepaired` is filled only as the hold begins, from the links that the backup knows. A statement under
version 4 records no shortfall.

**Fix.** In part. A restored venue notes every closed link throughout its hold and at the activation, and any link that
freezes before it is heard. An activation between repairs records shortfalls from each link's last statement.

**What remains.** The venue cannot know of a ledger that its backup lacks, so it pays between the end of its hold and that
ledger's suspension. Adding the ledger between the two halves of the first repair leaves no gap. To be safe by default,
the venue's half would have to carry the number of ledgers.

**Test.** `an_activation_in_the_middle_of_the_repairs_holds_withdrawals`, `nothing_leaves_while_a_ledger_that_was_added_again_is_suspended`.
Expected to fail: `nothing_leaves_before_a_forgotten_ledger_is_added_again`.
