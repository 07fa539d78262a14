# A stop protects its position

In version 5, stops failed their owners in five ways. A stop [lost to a liquidation](bugs/orders/fired-stop-loses-to-liquidation.md) in the same block, was [removed by one](bugs/orders/liquidation-removes-every-stop.md),
or [waited beside bids](bugs/orders/stop-waits-beside-bids.md) that the liquidation then took. A relative's orders [blocked it, and delayed other traders' stops](bugs/orders/relatives-orders-block-a-stop.md).
Only the chosen designs were built. The others were rejected by reasoning.

## Before a liquidation

| Option | Verdict |
| --- | --- |
| Run all stops before all liquidations | The stops' share of a block may end before this account's turn. Stops of sound accounts would also take the bids ahead of accounts in breach |
| Try an account's own due stops as it leaves the closing queue | **Chosen.** Version 5 did that after an outage, behind a stored flag. It is now the only path, and the flag is gone |

Details that each needed a rule:

- A fired order is retried only after 100 ms, so the try out of turn takes any that was last tried in an earlier block.
- The tries are bounded, and markets take turns at them. Otherwise 64 hopeless orders in one market would use up the try of a good stop in another.
- A stop that was placed ahead of its entry is parked until its next turn, which comes after liquidations. The try out of turn unparks it.
- A stop and a forced close wait for the same spared maker. But the close could turn to another position meanwhile, so it waits too, unless the breach is deep.
- A spared stop may rest on the book, where another account's forced close could fill it after its owner's close was planned. Such an account is closed alone.
- Deposits were not enforced in a breach, since liquidation removed all orders. They now are, once only stops are left.

[Independent testing](breaking-overtime-and-stops.md) changed the bound on tries and narrowed the wait.

Sweeps stay first: a bankrupt account's stop would sell at a price that it cannot pay for. The fund earns fewer liquidation fees.

## Default slippage

| Option | Verdict |
| --- | --- |
| 100%, which the band then limits | **Chosen.** It is right for any band, even one that changes while the stop is held, and needs no new rule. Its cost: a bracket's take-profit shares the number, so in a wide band it may fill more than 5% from the mark |
| Have each client look up the band | The same, until operators widen the band. Orders are also built without a client |
| Widen a stop's last try before a liquidation | It would fill past a limit that its owner chose |
| 5%, the default band | Chosen first. A stop still lost to a liquidation where both the band and the maintenance margin were over 5% |

## Getting past relatives

| Option | Verdict |
| --- | --- |
| Cancel them once the steps run out | An agent could cancel the orders of an account that never approved it, with as few as ten in the way |
| Trade with them | It needs no state, but relatives must not trade with each other |
| Record who placed a leg's entry | It helps no agent's stop |
| A cursor for each stop | It skips a stranger's better bid that comes later. Starting again at each such bid lets one flickering order block the stop |
| Share turns by steps, and back off | It protects other markets, but not the same one, and unblocks nothing |
| A cursor for each family, in the book, with a list of the strangers that have come to rest ahead of it | **Chosen** |

Only one family can be at the front of a side, so the book needs few cursors, and usually none. All fired orders use them, even those that may cancel what they pass:
900 of an owner's own bids with nothing behind them also cost 900 steps a try. A test with 50 such stops now takes under 200 steps for a round of tries.
The price is that a fired order may leave some of its owner's orders on the book, where it used to cancel all that it passed.
