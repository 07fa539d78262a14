# Bounding what collateral can cost others

Scripts taken from other systems' failures showed that the first release had no bound on several things.

| Fault | Before | Now |
| --- | --- | --- |
| A billion minted FERRO | Emptied the SALT pool | $40 million of credit, and 260,060 of 1,040,258 SALT |
| A $1 lien lapses | Closed $95,000 | Closes under $10 |
| A refused $1 payout | $258,718 seized | $1 seized, with no fee |
| 300,000 top-ups with `backlog_max` at 1,000 | All queued | 1,032 queued |
| 500,000 extensions of 1 SALT | 248 MB of history | 2 MB |

## Supply and outflow

A cap in dollars would move with the price that an attacker is trying to use, so caps are in units. A cap alone lets a flood
shut out rescues, which is why each holder has a reserve. A cap alone also passes the minting script only at about $1.6
million, which is too small to run a venue on. The bucket on outflow is what lets the default be $50 million.

Admitting locks before an asset's first price was considered, since it would have spared a change for users. An issuer could
then flood a new listing before its first report, so they are returned.

## The margin to free

The plain way is to note each claim's credit when it lapses. That is work and a field for each claim, and an account may have a
million. Instead an account keeps one signed carry, and the credit of the lapsed claims that it still holds is added when
needed. A stage that goes back then needs no bookkeeping.

The first version let every seizure shrink that sum. The fees of a hedger's closes were seized, so it stopped early and its gap
grew from 701 to 770. Seizures after the first close now leave the sum alone, and the gap ends at 699.

## The grace

Ending each link's grace the moment that link was back failed an older test: a lien's replacement may be waiting on another
ledger. Ending all together lets one dead ledger put off everybody's lapses for 15 minutes. So links wait for each other for the
3 minutes that the old grace lasted, and only a link that is still away gets the full 15.

## Top-ups in a backlog

Merging a lien's waiting top-ups into one later message would never refuse anything. But the venue writes a claim off once it has
applied the lane up to a height past the expiry, so a deferred extension could lose a claim. A fixed share of the lien, such as
1%, would refuse a real rescue of a large one. The rule instead compares a top-up with what the same lien has added during the
backlog, after sixteen free changes.

## Free commands

A limit on extensions alone would have left transfers between two keys, and lock and release cycles, just as free. A fixed
allowance for each key is renewed by moving the funds to a new key. So commands mark units as spent, and the mark moves with
them. Releases at the venue are charged when their drops arrive, and must be worth a cent, or one top-up would buy a million. The bound is loose for cheap assets: one SALT still buys about 5 MB of history an hour, until operators raise its minimum
balance. A tighter default would be over $1 for more assets, as the ledger has no prices.

Even 0.001 units is $60 of an asset that costs $60,000. A default that suits every price, 0.000001, would let dust back in. So the venue
sends `LowerMinimum` when the default has become worth over $1. It goes by powers of ten and never back up, which makes three messages
in an asset's life, and again after a repair. A lying venue can only loosen the limits on dust, and operators can overrule it.

A strict minimum balance would refuse ordinary transfers that leave a remainder, so it applies only once an asset has 1,000 small holders.
