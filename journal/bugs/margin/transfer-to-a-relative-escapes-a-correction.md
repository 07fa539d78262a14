# A transfer to a sub-account escaped a correction

**Found by** an independent test of money on an aged deployment of 0.5.0.

**How it showed.** A write-down took $8,552 from a true winner, and $8,560 from a long whose gain rested on a dead feed. The winner sent its cash to its own sub-account. The mark returned at the long's entry, and the long got nothing back.

**Cause.** A correction takes only a sharer's own present gain. A transfer is refused only in a deficit, which the write-down had just ended.

**Fix.** From version 7, a transfer leaves behind the gain that the account had at a pending write-down, but no more than all others are owed.

**What else was weighed.** Letting the share follow the cash would refuse nothing. But the claim to repayment, and any refund, would then have to be divided between the two accounts.

**Cost.** That cash cannot be transferred until the mark returns, or the write-down is repaid. It can still back orders, and be paid out within the outflow limit.

**Test.** `a_transfer_leaves_behind_what_a_pending_correction_could_take`, and the audit's `a_transfer_of_what_a_correction_could_take_is_caught`.
