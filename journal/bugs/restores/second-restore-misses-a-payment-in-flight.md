# A second restore missed a payment that was in flight at the first

**Found by** an independent test of the fixes to restores.

**How it showed.** A withdrawal was paid, and the disks were lost before it was final. The ledger was restored whole, and then again from an older backup before its gate had read the payment. `restore` named no debt, and the reserve ended 500 short.

**Cause.** A restore takes back every slot, and `restore` asked the observers only for slots and for payments that the gate had read.

**Fix.** While an observer's gate is recovering, every redemption that waits there counts as possibly paid. Until it has read the log, that observer vouches for no backup.

**Test.** `a_second_restore_names_a_payment_that_was_in_flight_at_the_first`.
