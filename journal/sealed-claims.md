# Sealed claims

Only an outage longer than the seizure window may leave bad debt. So every debt must be seized while its lien has a whole window left, and
nothing may come to rest on the lien afterwards. From version 5 a claim makes its last seizure as it lapses, and is then [sealed](../docs/specification.md#sealed-claims).

A holding keeps one height, below which its claims are sealed, and the unconfirmed seizures from those claims. A holding with no seal has version 4's bytes.

## Options that failed

| Option | Why not |
| --- | --- |
| Seal half-way through the window, with the old last seizure | An outage of just over half a window still leaves bad debt |
| Seal at the lapse, and leave margin until half-way | A market that reopens in between bankrupts its losers at the old mark, and their liens go home |
| Seal at a set height | After an outage of the venue, a solvent trader is bankrupted before its lapsed lien can pay |
| Leave every claim that may have expired out of solvency | This was built. Retiring a ledger then closed its solvent traders as bankrupt |
| Refuse short extensions | A slow link delivers lapsed locks too, and ladders need no extension |
| Mark seizures from sealed claims with a new reason | Released clients could not decode it |

## Costs

- The last seizure comes 15 minutes sooner. A trader whose price is in doubt at the lapse pays the conversion fee on its margin, even if the doubt ends or it renews a moment later.
- A sealed lien stops no bankruptcy, although it is still locked. In a halt, winners get no more than the cash that was confirmed.
- With two dark links, a debt can be seized on both. The second payment is cash, less its conversion fee.
- Views and proofs count a sealed claim's unconfirmed cash in equity, and the test for a breach does not. A `breach` event's figures have the lower equity.
- An outage of the venue, with its grace, uses up the same window as a link's outage after it. So does a queue of lapses.

## Checks

No event names a seal, so the audit takes a claim for sealed once the venue has had ten idle blocks since its lapse. Its `bad_debt` fails a late seizure from such a claim
that leaves a debt. The search goes by what each ledger really heard before each expiry. Both catch version 4.
