# The audit kept the lanes of a repair that a restore had lost

**Found by** the seeded test of [sequences of procedures](../../one-set-of-keys.md).

**How it showed.** An audit that had followed both restores reported `wrong_messages` at the next repair.

**Cause.** That repair took the lost one's epoch, and the audit counted on from the lost lanes.

**Fix.** When it takes a ledger's state, the audit forgets what that ledger had sent and applied in any later epoch.

**Cost.** None.

**Test.** `readers_follow_a_repair_that_uses_a_forgotten_epoch_again`.
