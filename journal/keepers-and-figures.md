# Keepers, chosen payments and recorded figures

A treasurer's trial found that renewing a lien needed the key that could also send everything away, that settlement chose which lien paid a
loss, and that a seizure could not be recomputed from its event.

## Where a keeper's limits live

| Option | Verdict |
| --- | --- |
| Limits in the keeper's program | A stolen key ignores them |
| Widen the venue's agents | Liens are changed on their own ledger, which would have to trust the venue for who may move an owner's free funds |
| An approval on each collateral ledger, for one asset | Chosen. The keeper's command runs as the owner's, after four checks, so there is one code path for locks |

The budget is a total, and not a daily rate: the owner then knows the most that can be tied up without knowing when the key was stolen.
Two holes showed while writing it. A keeper's commands are charged to its owner's hourly allowance, so it could have spent all of that and
blocked its own revocation; it now gets half, and revoking is free. And a top-up of a long lien would have outlasted the limit on life, so
the limit applies to the lien as the keeper leaves it.

The first version took a vanished lien to mean that a full cap had sent the top-up back, and rested the asset for ten minutes. In a crash a
new lien is often seized whole, which is when the keeper is most needed. It now looks at whether the free balance came back.

## Paying from a chosen lien

A standing order of preference would put a lookup in every seizure of a crash, and would let a debtor point the venue at its worst
collateral. A payment is instead one command that issues an ordinary seizure, and only from a lien that it will surely reach in time.

## Figures

The events had totals and prices, but no sizes or rates. Rebuilding positions from an account's fills costs the venue nothing, but fails at
any gap in a history, and takes as long as a statement. So the event carries them: 26 bytes for a position and 34 for an asset, for at most
32 and 9. In a replay of `cascade` with 586,000 seizures, building them is 1.9% of the executing thread, of which 0.45% is in the function
itself. The rest is under its three allocations. The old figures made the same three, and were not profiled.

## Statements for a range

With 50,000 liens and 200,000 fills, a statement of the last moment took as long as most of the whole (1.7 s against 2.3), since it replayed
the past to find its opening cash. Every movement names the cash that it left, so it now starts from the last one before the range: 0.04 s.
No event names an owner's locked total, so the collateral statement still replays everything.
