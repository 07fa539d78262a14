# Breaking overtime and stops

An independent test of [overtime](overtime.md) and of [stops before liquidation](stops-and-liquidation.md).

## The promises

1. Credit stops by a lien's expiry, and a healthy venue has freed the lien by then.
2. No doubt or outage shorter than the overtime forces a sale or frees a debtor.
3. A lien returns at its end with nobody's consent, and liens of version 5 do not change.
4. The venue never counts on an overtime that a ledger does not give.
5. A due stop is tried before a liquidation, but cannot put one off or pass value to an accomplice.
6. Liquidation spares stops. No relative's orders block one, and no stranger loses its priority.
7. The work in a block is bounded.

## What broke

| Find | Before | Fix |
| --- | --- | --- |
| A position had 200 stops, as after as many entries with brackets, and the mark jumped past them | On real processes 64 filled, and 68% of the position was liquidated | A try that reduces the position earns another, within the 1,000 makers. It also takes an order whose retry is far off, of which only ten were tried |
| Stops that cannot fill held up everyone's liquidations | Closing 2,000 accounts took 7 blocks with no stops, 85 with ten such stops each, and 483 with 64 | The waiting accounts share 256 tries in vain, with 2 to 64 each. The worst case takes 35 blocks |
| One such stop put off its owner's liquidation whenever any link had just gone stale | 3.6 s on real processes, beside a bid on a fresh link | The wait needs the next maker to rest on such a link |
| A ledger on version 6 let a lien be extended that a venue on version 5 had written off | 9,000 units stayed locked with no claim on them | The ledger refuses the extension |

The second fix has a cost: in a crowd, a good stop behind two hopeless ones in its market loses to the liquidation.
Trying every fired order regardless of its retry time was rejected by reasoning. Each try in vain moves the account's later retries back by 10 ms, without bound while it is in breach.

Where the band and the maintenance margin were both over 5%, a liquidation took a bid that a stop with the default slippage refused. The default is [now the band](stops-and-liquidation.md#default-slippage).

## What held

On real processes, each run ending in a clean audit:

- With a window of 20 s, an overtime of 45 s and a dead feed, an idle lien was free just after its expiry. Debtors' liens stayed, and paid in full at the price that came back, 40% lower.
- In overtime, an extension and a top-up gave credit again. A release, a release at home and a move freed nothing. `backing` and proven reads agreed.
- With the venue paused, a lien returned at exactly its end.
- On ledgers founded by 0.4.0, one was activated before the venue and one after. An earlier lien kept its date through a top-up, and returned at its expiry while the venue was paused.

In test worlds:

- Random orders with every option ran on version 5, showed the same accounts and books when converted after each block, and went on under version 6 with or without a restart.
- A stop behind its family's bids always met the best stranger's, through amendments, void orders and restarts, on three shards.
- 2,000 accounts in breach with one good stop each were closed in 12 blocks. No block took over 1,033 steps.

Two limits showed as designed. A doubt that outlasted the overtime left $3,224 of a debt of $8,061 unpaid. And a debt of $8 kept all of a $40,000 lien while that asset's own feed was dead.

## Only read

- A stop in breach must keep its account's ratio of equity to margin, so it gives an accomplice no more than a liquidation would.
- The audit is looser than the rule on a fired order's own orders. It lets one fill past any of them, and does not check that it cancelled those that it could. Strangers' priority is still checked.

Not tried: a retired ledger in overtime, restores beyond the existing tests, an agent's direct close behind 1,000 of a relative's orders, and a crash's wall time.
