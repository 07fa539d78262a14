# An audit that knows the rules, and outlives a restore

## The problem

The venue was changed in ten ways, and 30 random histories of each were audited. Eight passed, among them a venue that
liquidated nobody. The audit checked that money added up, and not who got it. After a restore it was worse than silent:
it called 200 sound liens of 200 damaged, and never became clean again.

## Bounds, not a second venue

A second venue would be exact, but would have to repeat every choice of order and budget, and be rewritten with each
speed-up. The audit takes the venue's choices from its events and bounds each one.

| Rule | Exact check, and why not | What it checks |
| --- | --- | --- |
| The fund's caps | The fund's value needs a visit to every account, at each takeover | Its value if every debt were paid, from running totals |
| The funding rate | Samples are background work, at blocks that no event names | The extremes of the best prices since the last payment |
| A sweep | Ranking all bankrupt accounts | Each closes between the two marks, with a solvency of zero there |
| Missed work | Valuing every account at every price | Eight accounts a block, followed while blocks have room to spare |

The same ten changes are now all caught by the same histories, seven of them in the first. The venue that liquidates nobody
was the hardest, because a mild breach seldom lasts. At first any change to an account ended the watch on it, and seizures kept ending it.
Only a close does now.

What failed: a bankruptcy price rounds by a micro-dollar a contract, and the error falls on the last small fill, so a tolerance
taken from what was left raised at least 8 false alarms in the first 150 seeds. It is taken when the close begins.

## Starting again from a state

| Option | Verdict |
| --- | --- |
| Rewind the model to the last block kept | It needs a copy of the model for any block that a backup may hold |
| Read a snapshot | The audit would depend on the state machines' encoding, and on one replica |
| Page through ordinary queries | Each page is of another block, so no two replicas agree |
| Each replica freezes a copy at the first block past a stamp, and answers the ordinary queries from it | Chosen. A state machine only lists its holders, and pages compare byte for byte |

The views lack a few facts, such as the order of equal prices. Adding them to the wire for the audit alone was not worth it, so those
checks are relaxed until the facts are seen again. Only the restored ledger starts afresh, so the venue's corrections are still recomputed.

A lost checkpoint was first told by its number being above the last block kept. The simulator found a backup that ended in an
uncommitted block, which a later term had overwritten. A later term now marks a checkpoint as lost too.

## Cost

A record of `cascade` at a tenth of full size, with 495,000 commands and 897,000 fills, took 3.8 to 5.0 s of processor time before
and 5.9 to 6.5 s after, on a heavily shared machine. That record was of version 1, which is now converted and encoded again.
One of version 2, with 834,000 fills, took 5.3 s. Valuing accounts is about 11% of both profiles.
