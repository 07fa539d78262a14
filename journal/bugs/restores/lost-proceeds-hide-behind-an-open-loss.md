# Lost proceeds hide behind an open loss

**Found by.** An independent test of version 5's money rules.

**How it showed.** Of equal gains, a trader gave $0 and its twin $1,490.

**Cause.** Proceeds are cut to the greater of cash and balance, and cash includes what was seized for an open loss.

**Fix.** Beside an account's proceeds, the venue keeps the open loss that other cash has paid for, and leaves that cash out. It starts as the open loss when the proceeds arise, grows with each debt that is seized, and never exceeds the open loss after a change of cash.
Ending the proceeds at any seizure for a debt would be simpler, but a passing price would then use them up.

**Cost.** 16 bytes for each account with proceeds, and a look-up for each seizure.

**Test.** `a_paid_open_loss_hides_no_loss_of_that_margin`.
