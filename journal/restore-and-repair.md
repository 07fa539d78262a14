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
model, which found a failing trace for each simpler rule. Each trace is a test in `crates/venue/tests/repair`. These choices were left open:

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
