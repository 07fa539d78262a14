# Bad debt that a repair leaves

A restore forgets how money passed between two accounts, while the other ledger remembers what the receiver did with it. Only the lost log says who the sender was.
So the venue stops, names the debts, and lets the operators decide from a history. [The protocol](../docs/protocol.md#shortfalls) has the rules.

| Option | Why not |
| --- | --- |
| Charge the debtor's relatives | A sub-account may have won the cash in forgotten trades with a stranger. Its parent would then pay a debt that was never its own |
| Hold only the relatives' cash and claims | A trade passes cash to any key. It would also change the margin of every order |
| Have payouts name the transfers behind them | It needs new messages and state at both ends, and misses trades |
| Refuse the statement past a limit on loss | Each refusal costs ten new keys while liens age. The first link's statement cannot see the collateral that the second will bring. The operators could only accept, and never recover |
| Pause the whole venue | A restore of one collateral ledger would stop liquidations and seizures on all, so a small debt could cause large ones |
| **Apply the statement, and stop only what leaves** | Chosen. Cash that is traded on stays in the venue, where it can still be charged |

A link that a restored venue suspends holds withdrawals too, or cash that was paid there could be paid again on another.

Write-downs wait too, since one can liquidate a winner for a loss that a charge then makes good.

Operators can now move a trader's cash. That is bounded by the shortfalls, which exist only after a repair that both parties signed.

**What remains.** Nobody can be charged for units that are no longer locked. A lapsed claim stays, but only until its lien expires.

**The audit** follows the 256 largest debts that it is sure of. It does not save them, so one that resumes or starts from an export does not check the hold of an earlier repair.
