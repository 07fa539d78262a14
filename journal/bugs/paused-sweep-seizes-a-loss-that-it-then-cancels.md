# A paused sweep seizes a loss that it then cancels

**Found by:** an independent test of the core.

**How it showed:** $11,216 was seized that was not owed.

**Cause, by reading:** During the pause debts are seized at the marks, and the sweep then closes the positions at the anchors.

**Fix:** From version 5, a solvent account's losses in the move are not seized until its sweep ends. A bankrupt account pays its loss up to the anchors, once that takes half of its claims. Without that floor it would pay a little more in every block.
Making it wait as a solvent one does was tried, and [stopped the seizures of a crash](sweeps-stop-every-seizure.md) again.

**Cost:** That seizure comes up to one sweep later, and a bankrupt account may pay in several. Neither was measured at full size.

**What is left:** An account with a lapse still pays at once, since its lien could expire before the sweep ends. If deleveraging then cuts its loss, it keeps the difference as cash.
Making it wait would take the sweep's length off its seizure window, and a sweep can itself wait for a price. An outage of less than a window could then leave bad debt.
The cut is not known until the sweep reaches it, so backing comes first. Paying no more than the lapsed claims would fetch could narrow this, and has not been tried.
`a_long_sweep_seizes_no_loss_that_it_then_cancels_from_an_account_with_a_lapse` is expected to fail.

**Test:** `a_long_sweep_seizes_no_loss_that_it_then_cancels` and `a_long_sweep_seizes_no_more_than_the_loss_of_a_bankrupt_that_it_saves`.
