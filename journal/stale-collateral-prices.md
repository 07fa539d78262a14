# Stale collateral prices

Version 3 let the fund pay an old price for collateral in two ways. Both were measured on real processes.

| Case | The fund's loss |
| --- | --- |
| $5,000 of a collapsed asset is locked after its feed has died, and holds a losing position open | $175,435 |
| A true fall stays unconfirmed until a lien's last seizure | $76,324 |

## Units that are locked on a dead feed

An honest top-up and a worthless one give the same blocks, so one of the two must lose. Margin must be backed, so the honest one does.

| Option | Result |
| --- | --- |
| Count them at zero once the price has been old for 60 s | Modelled. A lock 11 s after the feed dies, and a 30% fall in 40 s, still cost $180,000. It also needs a stored timer |
| No solvency from the moment that the price is old | **Chosen.** They still put off a liquidation, since the sweep closes the account where its other collateral runs out |
| The same, for units locked once the last report is a quarter of `price_age_max` old | **Chosen too.** Otherwise a lock 9 s after the feed dies keeps the old price for as long as it stays dead |
| No margin from any lock until the next report | [Built, and taken out](bugs/collateral/lock-just-after-a-feed-dies.md). It closes the last seconds too, but refuses the first order after every lock |

An independent check broke the third option twice. At first any newer majority vouched for such a lock, so one late reporter was enough, by making the old majority
a moment newer. Each owner's last lock now has a stamp, which the majority must come near. And such a lock backed new risk, so an honest newcomer could open a
position and be closed as bankrupt seven seconds later. It now backs nothing until it is vouched for.

So a lock in a feed's first 2.5 s of silence still gets the last price. That is a [known limit](../docs/guarantees.md#money).

After an outage every price is old, and marks can come back first. Counting the added units meanwhile reopens the loss for the whole move of the outage.
Not counting them [closed a trader with $97,980 of equity](bugs/collateral/bankruptcy-values-a-fallen-lock-at-its-old-price.md) once before. So the sweep waits while
that price is awaited, and the venue is paused meanwhile. That takes at most 10 s, and needs an outage, a feed that does not come back with the others,
and an account whose solvency depends on it. Anyone can supply the last.

## Seizing in an unconfirmed fall

| Option | Result |
| --- | --- |
| Seize at the reported price | [A wrong unit made a debt of $1,203 cost $51,179](bugs/collateral/absurd-price-seizes-a-top-up.md) |
| Seize at the old price | The second loss above |
| Take the units now, and price them later | **Chosen** |

The extra units are a second seizure with no value, and their return is a payout with none. So collateral ledgers and relays of 0.2.0 need nothing new, and
a late result, a frozen link and a repair treat them as they treat any other. The rule covers units from before the fall as well.

A restored venue may have forgotten such a seizure, and valuing it at the old price would credit its owner twenty times over. The first answer refused
every statement with a difference in a fallen asset, which left 4 of the audit's 24 random disasters unrepaired. It now refuses only a forgotten seizure,
or a difference in a pool that has held units.

## What the search found

A third mix of the [money search](money-search.md) has dead feeds, true and false falls, and falls during outages. Its judge knows the true prices, and lets
an account cost the fund only what its collateral lost while locked, or what a price backed before it turned old.

In its first 400 histories, 10 failed. Seven were mistakes of the judge or the audit. In three, a debt rested on added units of one fallen asset, whose reports
then stopped. Added units of another, with no price at all, paid it at their old price and set the first free, which cost up to $13,650. Added units now pay
in order of how well their price is known. After that, none of 2,500 histories failed. They kept held units 1,563 times, and returned them all 554 times.

The search has no restores. By reasoning, one case remains there: a venue that is repaired before it has heard of the fall values a forgotten seizure at its
backup's price. The repair's cash limit bounds that.
