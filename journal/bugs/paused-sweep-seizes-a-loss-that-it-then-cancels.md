# A paused sweep seizes a loss that it then cancels

**Found by:** an independent test of the core.

**How it showed:** $11,216 was seized that was not owed.

**Cause, by reading:** During the pause debts are seized at the marks, and the sweep then closes the positions at the anchors.

**Fix:** From version 5, a solvent account's losses in the move are not seized until its sweep ends. Going by the anchors as they travel would seize a little more in every block.

**Cost:** That seizure comes up to one sweep later.

**What is left:** An account that is bankrupt at the marks, or has a lapse, still pays at once, since [those seizures must not wait](sweeps-stop-every-seizure.md). If deleveraging then cuts its loss, it keeps the difference as cash.

**Test:** `a_long_sweep_seizes_no_loss_that_it_then_cancels`. `a_long_sweep_seizes_no_more_than_the_loss_of_a_bankrupt_that_it_saves` is expected to fail.
