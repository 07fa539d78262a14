# Restoring a ledger, and repairing its links

## A restore is an old disk

The first sketch wrote the restored state as a new snapshot at a very high term and index, so that block
numbers would never repeat. It was dropped on paper. One such folder started beside four good ones holds
the highest log, wins a cold start, and rewinds a ledger that had lost nothing.

A backup is instead a copy of the snapshot and log, and is restored as it is. The rejoin rule then
prefers any replica that holds more (`four_restored_disks_yield_to_one_that_survived`). The price is that
block numbers do repeat, so a link can stay stale until it is repaired.

## Two faults found while writing the procedure

**A repair could apply messages twice.** It named an agreed point for every lane. But a repair takes
hours to sign, usually only one lane is forked, and anyone may relay meanwhile. Setting a sound lane back
would have repeated its locks or seizures. Lanes are now optional
(`a_lane_that_moves_while_its_repair_is_signed_applies_nothing_twice`). For the same reason the point of
a fork is found by a binary search between the receiver's records and the sender's lane, and is never
taken to be the last acknowledged message.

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
