# Provisional seizures

A lapsed claim must be seized before it expires, even if its price is in doubt. From version 5 that sale is [provisional](../docs/specification.md#held-units).
Its cash counts against a breach as the claim did, frees nothing, and is corrected up or down when a price is accepted.
It shares the record of held units, with none held, so no stored layout changes. The correction has the reason `restated`, which released clients know.

## Options that failed

| Option | Why not |
| --- | --- |
| Take sound claims off the debt, and no more | Margin is still bought at the old price |
| Raise only what the reported price gives | A dead feed reports nothing. After a wrong report, the held units go home from behind a position |
| Charge the difference back, and no more | By then the owner has released its sound collateral, or let it expire |
| Rank unreported units last | One lien can hold both kinds, and a last seizure may have no other claim to choose |

## Costs

- While the doubt lasts, the cash backs no new risk, release or payout. A sound claim that lapses meanwhile is turned into cash to stand behind it.
- After a dead feed, the correction can leave a debt with nothing behind it, since the rest of the lien has gone home. The fund bore the same loss before, unseen.
