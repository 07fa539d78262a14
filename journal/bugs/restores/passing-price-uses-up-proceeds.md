# A passing price used up proceeds

**Found by.** An independent test of [the fix for paid losses](lost-proceeds-hide-behind-an-open-loss.md), which caused it.

**How it showed.** A trader closed a position whose loss was already paid, while another was briefly down. It had never won, yet gave $1,870 in a write-down.

**Cause.** The paid loss was limited only by the account's whole open loss. So it outlived its position, and was deducted twice.

**Fix.** At the end of a block with a payment, the venue notes each position's size and open result. Each noted loss shrinks in proportion as its position is closed, and never exceeds that position's open loss. The paid loss is at most their sum, less the noted gains. The audit does the same.
Lowering the paid loss by each realised loss would be simpler, but brings the earlier bug back.

**Cost.** About 26 bytes for each position of an account with proceeds, and a pass over them in each block that changes its cash.

**Test.** `a_paid_loss_that_is_realised_during_a_dip_uses_up_none_of_that_margin`, and the audit's `a_close_during_a_dip_turns_no_kept_margin_into_a_gain`.
