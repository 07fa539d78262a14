# Restoring a ledger, and repairing its links

## A restore is an old disk

The first sketch wrote the restored state as a new snapshot at a very high term and index, so that block
numbers would never repeat. It was dropped on paper. One such folder started beside four good ones holds
the highest log, wins a cold start, and rewinds a ledger that had lost nothing.

A backup is instead a copy of the snapshot and log, and is restored as it is. The rejoin rule then
prefers any replica that holds more (`four_restored_disks_yield_to_one_that_survived`). The price is that
block numbers do repeat.

## Ids after a restore

**A restored ledger reused lien ids.** The venue's claim on a lost lien would then seize or release a
stranger's new one.

| Fix | Why not |
| --- | --- |
| Skip serials at the repair, and refuse locks while frozen | Locks get in between the start and the freeze |
| Edit the state while restoring | If one disk survives, four replicas replay its log on a different state, and outvote it |
| Skip serials at any jump in the stamp | Complete, but every cluster that is stopped overnight gets 11-digit ids |
| **Skip a million terms, and skip serials on seeing that** | Chosen |

Raft is safe with any jump in the term, and every replica sees it in the first block after the restore,
whichever disks the group started from.

## A repair restates

The first repair set each lane back to its last agreed message, and sent lost ones again from the records. It could not undo what a message
had done. On real clusters it left $98,000 of credit on a released lien, and a restored copy's lock backed a $495,000 order. The lost messages
had to fit in one command of 1 MiB, which is about 13 s of full traffic.

Now the collateral ledger states what it has, and the venue books the differences. The rules come from an exhaustive search of a small
model, which found a failing trace for each simpler rule. Each trace is a test in `crates/rules/venues/tests/repair`. These choices were left open:

| Question | Chosen | Rejected |
| --- | --- | --- |
| How do both ends agree on where totals start, when they upgrade at different times? | One marker message in each direction | New variants of `Payout` and `SeizureResult`, which every reader of messages would have had to learn |
| What if a block holds both a repair and proofs? | Operations run first, so the old proofs fail | Running the repair last, which changes a link after the rules have seen it |
| How does a restored ledger know an earlier proposal? | Proposals name the stamp of the last restore | Its term, which is the same for two copies restored from one backup |
| Where are replies limited? | At the leader, before the log | In the state machine, where a refused proof leaves the leader's cursor ahead, and later proofs fail as gaps until the link is idle |
| How does a freeze get past a forged handover, if the true ledger has rotated too? | The true handover conflicts with the forged one, and that freezes the link | Sending the chain of handovers inside the freeze |
| How do operators choose the limit on cash? | `evidence` works out an upper bound from both ends' totals, and they type a limit | Defaulting to that bound, which a lying ledger would then set itself |

## At full size

On a real cluster with 180,000 traders and 400,000 liens, in a development build on a shared 32-core machine. Each backup held 50,000 of the liens.

| Restored | From the second half to a fresh link | Differences |
| --- | --- | --- |
| The venue | 3.7 s | None: 350,000 claims were added |
| The collateral ledger | 2.2 s | 350,000 lost claims, listed in 2.4 s |

The slowest block took under 1.7 s at the venue and 0.3 s on the collateral ledger. Neither ledger held an election, and the audit was clean.
No orders were running.

## An independent check

A checker who wrote none of this followed the runbook on real processes, under `tidewater load`. Twenty more traders each locked, topped up,
traded, released and took a payout after the backup, and noted what they were told. A script compared every claim with its lien, in states
exported before and after each repair.

These runs had 180,000 traders and 2.4 million positions, in a release build on a shared 32-core machine. Both repairs of the collateral ledger
were interrupted twice: its five replicas and the relays were killed between the halves, and two of the venue's, with its leader, during the statement.

| Restored | Collateral ledger | Venue | Collateral ledger |
| --- | --- | --- | --- |
| Orders and lien operations a second, as offered | 10,000 and 750 | 10,000 and 750 | 40,000 and 3,000 |
| Backup | 5 s | 25 s | 4 s |
| Restore and start | 12 s | 44 s | 10 s |
| To a fresh link, from the restart or the second half | 1.5 s | 1.6 to 4.0 s for each of three | 4.9 s |
| Differences listed | 1,488 | 8,164 | 9,386 |
| Cash moved | $61,980 | $115,511 | $136,062 |
| The twenty traders' losses that were listed exactly | 40 of 40 | 40 of 40 | 40 of 40 |
| Claims afterwards | 360,533 | 376,795 | 364,404 |
| Claims that did not fit their liens | 0 | 0 | 0 |
| Statements that added up | 20 of 20 | 20 of 20 | 20 of 20 |
| The audit | Clean for 5 s from an exported state | The same | Clean, following throughout: 7.0 million commands |

Liens are topped up and seizures booked between the export and the repair, so the list differed from the export on 17, 65 and 451 claims. The
history explained each of the 451. The other 82 differed in the same ways, but most were not traced one by one.

The backups were seconds old, not an hour. The host served about 27,000 of the 40,000 orders a second, and the venue was not restored at that rate.

With at most 1,800 traders, these also ended with every claim fitting and a clean audit: a suspension, a statement past its limit, a rehearsal of each
kind of ledger, an override, a restore between the halves, both ledgers restored together, and a backup from before earlier repairs. A finished
plan that was run again after a restore froze the link.

### What it found

**A restore onto three disks could pass unnoticed.** The million terms were counted from the backup's term, but the ledger goes on from the survivors' log.
With a backup from term 1 and survivors in term 4, the jump was 999,998. No link froze and `status` was healthy, though the survivors may lack saved writes.

| Fix | Why not |
| --- | --- |
| Skip twice as many terms | Fails if the backup is from before an earlier restore |
| Have `restore` ask the survivors for their term | They may be down while it runs |
| Take the term from the clock | A clock that once ran ahead would hide later restores |
| **A restored replica skips from the highest log in its peers' reports** | Chosen. It must hear all four before it starts anyway |

Two messages also misled. `doctor` said to keep every folder and restore, which `restore` refused with "choose another name". And `differences`
said "Nothing was lost" whenever the statement agreed, though trades and transfers may have been.

## The statement in detail

[The manual](../docs/specification.md#the-statement) has the outcome of a comparison. A half of a repair runs before its block's proofs. If the repair of another link has handed this
one over to the venue's new keys, and it has not frozen since, it may keep those.

For each owner and asset, both ends keep **totals**: the units ever seized from it, and ever paid to it. The venue counts a seizure when it is
confirmed, and a payout when it is issued. An upgraded ledger marks the place in each lane from which they count, with `CountSeizures` or
`CountPayouts`. A repair cannot assign to its owner what was lost before that mark, so that goes to the fund.

In the block of its half, the collateral ledger sends its unacknowledged seizure results again, and then the **statement**: `StatedLien` for every
live lien, `StatedTotals` for every total, `StatedPool` for every asset, and `StatementEnd` with its height. A lien that was topped up since a
restore is followed by a `Locked` with the sum, so that this cannot hide a lost top-up. Until the venue acknowledges a statement, later ones repeat such sums as
`StatedTopUps`, with the epoch of the first repair that could have delivered them. The venue ignores a sum if it has applied a statement of that epoch or a later one. The venue applies results at once and
collects the rest. Its end stays as if frozen until `StatementEnd`, and then it compares everything in one block. It takes the statement only under
a checkpoint with an echo, because a restored ledger's heights have gone back, and the echo bounds the new ones. So a relay must carry the venue's checkpoint first.

Each owner keeps as many units as the venue was counting for it, whatever the supply cap: those of its claims, even on a lien that it has since
replaced, and those of seizures that never ran. Units that move to another lien do not [lapse](../docs/collateral.md#lapses) with the old one. Anything more counts against the cap. The pool goes first, then the liens that are claimed already,
and the excess is returned.

Each cash difference, and each claim that exceeded its lien in amount or life, is a `difference` event with its account and amount. A pool's
`booked` allows for the other differences. If they take out more than it held, both of its figures are raised by the shortfall.

A statement that is refused, or whose link freezes in the block of its end, proves no height, so no claim is written off because of it.
