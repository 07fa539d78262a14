# A restore lost payments, and the recovery could not say whose units they were

**Found by:** an independent test of restores.

**How it showed:** Three ways, each with a short reserve that stopped every redemption. A treasury had redeemed fees that the restore gave back to their payers. An owner had redeemed what another had sent it. A parked deposit that the operators had returned was credited to its sender.

**Cause:** The outside's log has deposits and payments, but not what moved the units in between. Nothing kept a payment from leaving while only the replicas had it, or a restore from using an older backup than it had to.

**Fix:** [Nothing is paid that a restore can lose](../../paying-only-what-is-copied.md). Replicas show a payment only once an observer has it, and `restore` refuses a backup that lacks one.

**What remains:** Operators who give `--accept-debts` get the old outcome for the debts that were named.

**Test:** `nothing_is_paid_that_no_observer_has_and_a_restore_that_would_lose_it_is_refused` on real processes, and those in `replica/src/payments.rs`.
