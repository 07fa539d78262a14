# The audit blamed a repair for a lien that had ended

**Found by** the simulator's seed 51508, before any release had it.

**Cause.** A debtor's lien ended while its link was frozen, and the repair then gave it cash for a forgotten seizure. The audit counted that claim in the account's worth before the repair, and not after it. So it wanted withdrawals held for a debt that the repair had only made smaller.
The venue counts an ended lien on neither side. A freeze that outlasts a lien frees its debtor, which is a [known limit](../../../docs/guarantees.md#known-limits).

**Fix.** The audit leaves that link's ended liens out on both sides. Whatever a repair takes from such an account is still a shortfall.
