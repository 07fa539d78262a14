# A short reserve at the venue

## The problem

A gate knew when the outside held less than it owed, and stopped redemptions. The venue went on counting the asset in full. Anyone could then buy units that nobody could redeem, lock them, and trade against sound collateral.

## What the venue does about it

| Option | Outcome |
| --- | --- |
| Freeze the link | Rejected with the gate. Every asset's liens age, and their debtors go free |
| Scale the asset's price by the backed share | Not built. One false report from a lone signer would liquidate every holder and seize at that price, which nothing undoes |
| A doubt whose worse value is zero, like a halt | Not built. A reserve that lacks one millionth would stop all new risk on the asset |
| A doubt that holds the price still, like a suspect one | Not built. A shortage can last for days, and a fall in the price would liquidate nobody meanwhile |
| **A doubt whose worse value is the backed share, while the price moves** | Chosen |

Other doubts count a claim twice for a breach, since its price may have risen. A short reserve cannot make a unit dearer, so it gives no benefit. With one, a debtor would have been safer in the unsound asset than in a sound one.

The share is rounded down to a hundredth of a percent, because every deposit moves it and each change costs the venue a look at its accounts.
The venue reads these messages before the block's prices. Otherwise a lock in the same block would have counted as held before the doubt.

`old` and `suspect` are shown in place of `reserve_short`, since operators must see a suspect price to confirm it. The share still applies then, so an exported state lists it apart.

## Positions that are opened meanwhile

At first an account could open a position on the backed share, and was then liquidated as if its locks had their whole price. With a tenth backed, 10,300 units could open $10,000 and lose $1,600, of which $1,030 was backed.
Two colluding accounts could turn the whole missing share into a claim on the fund in that way.

| Option | Outcome |
| --- | --- |
| The asset backs no new risk | Unsound. A little sound collateral would open the position, and the earlier locks would still put off its liquidation |
| After a fill, the account's units count at the current share | Unsound the other way. A signer could report 99.99%, wait for everyone to trade, and then report nothing and liquidate them all |
| After a fill, they count at the share of that moment | Sound, and kinder to traders. Not built: it needs a stored share for each account, which releases, payouts, proofs of equity, exported states and the audit must all follow |
| No new risk under any shortage | A reserve that lacks one millionth would stop every holder |
| **No new risk while earlier locks give more credit than their backed share would fetch** | Chosen. It keeps no state, and changes no liquidation |

So a shortage within the haircut, less the conversion fee, stops nobody, and liquidation still begins while what is backed covers maintenance margin. That is 2% for a usual stablecoin, and 18% for other assets.
Past that, a holder can only reduce until it releases those locks. A dollar of unbacked credit is ignored, so that dust stops nobody.

An account could have released its locks, added risk on other collateral, and locked as many units again at the whole price, since the venue remembered only what it held at its first lock in the doubt. Under a short reserve, each lock now lowers that to what it still holds.

## An independent check

A model that had not written the rule read every path that checks margin, and tried each in `tests/venue/reserves.rs`.

| Tried, with a tenth backed | Result |
| --- | --- |
| An order in another market, a stop that opens, and amendments that cross or change sides | None adds risk |
| Closing by a stop, an amendment, and three kinds of order in one command | Each works |
| Paying a debt with the asset, by `pay_debt` or `seize_first` (half backed) | Refused, or sound collateral pays |
| **A release, a payout or a transfer to a sub-account, with a position from before** | **Each could leave just initial margin at the backed share.** That is the state which the rule keeps a fill from reaching |
| **A last seizure in a halt, then a close and a new order** | **It filled.** The units had become cash at the whole price, and the rule looked only at claims. That cash now bars new risk too |

| For withdrawals | Outcome |
| --- | --- |
| Let only the short asset leave | Unsound. A part of a large lien that stays behind is the same state |
| **Refuse any that leaves the account barred** | Chosen in version 7. An owner of two liens must close its positions before it can release the first |
| The other collateral must cover what is left, and the earlier locks then count as added | Version 6. Once the mark had moved, the position rested on those units, and a false report liquidated it |

No random history had a short reserve before. The venue's now do, beside a twin that restarts at every block, and so do the audit's. 500 of the audit's were clean.
Those have no restores, which were only read, beside the existing test that a statement replaces the shares.

A holder who lacks initial margin at the backed share can close only within 0.25% of the mark, as in any doubt. That stays, since a worse price could pass the missing share to a second account.

## One rule

**The signers' word stops an account, and never liquidates it.** It covers locks and the cash from their seizure alike, for orders and for withdrawals.

So a position from before a true shortage is liquidated late. A false report gives the venue the same blocks, and the promise is that it liquidates nobody. Only somebody else can tell the two apart.
Believing the share after a notice period would let lying signers liquidate every holder by waiting, unless the operators act. It is safer that they must act to liquidate, and they already can, by raising the haircut.

## What it costs

Nothing is seized from or drawn in an asset in doubt. After a restore that lost a seizure, the fund could once pay for the cover directly. Now somebody covers first, and the fund repays them.

Positions that were open before the shortage still count the whole price for a breach. That is the price of liquidating nobody on the signers' word, and is a known issue. An owner can still leave such a position with less behind it, by letting a lien lapse.
A jump past maintenance margin under a small shortage is a known issue too, since bankruptcy also goes by the whole price.

The frozen venues matched on `Doubt` with no wildcard, so three of their matches gained an arm that cannot be reached.

## What is left

- A proof says only that the asset is in doubt, and not by what share.
