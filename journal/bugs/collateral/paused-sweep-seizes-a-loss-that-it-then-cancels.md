# A paused sweep seizes a loss that it then cancels

**Found by:** an independent test of the core.

**How it showed:** $11,216 was seized that was not owed.

**Cause, by reading:** During the pause debts are seized at the marks, and the sweep then closes the positions at the anchors.

**Fix:** From version 5, a solvent account's losses in the move are not seized until its sweep ends. A bankrupt account pays its loss up to the anchors, once that takes half of its claims. Without that floor it would pay a little more in every block.
Making it wait as a solvent one does was tried, and [stopped the seizures of a crash](sweeps-stop-every-seizure.md) again.

**Cost:** That seizure comes up to one sweep later, and a bankrupt account may pay in several. Neither was measured at full size.

From version 6 an account with a lapse waits too, unless its lien is near the end of its [overtime](../../overtime.md).

**Test:** `a_long_sweep_seizes_no_loss_that_it_then_cancels`, `a_long_sweep_seizes_no_loss_that_it_then_cancels_from_an_account_with_a_lapse` and `a_long_sweep_seizes_no_more_than_the_loss_of_a_bankrupt_that_it_saves`.
