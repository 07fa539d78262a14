# Revived units move while a gate is spending

**Found by** an independent test of the vault's fixes.

**How it showed.** A redemption got its slot in lost blocks, and the operators accepted that debt. They reopened the ledger without the gate, in `spending`. The owner moved the revived units, and the lost payment then ran. She had 2,000 of 1,000, and the reserve was 1,000 short.

**Cause,** from reading. `has_unread_payments` is false in `Spending`, and `require_unrevived` holds nothing there.

**Fix.** None: this is open. The restore knows which redemptions it lost, and could hold those owners' units. [The decision](../../recovering-an-open-gate.md) names the risk.
