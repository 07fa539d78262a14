# Only synced records count

**The problem.** Independent tests of 0.5.0 lost records in thirteen ways, with ordinary faults and the runbook's own steps. With default settings, both observers being cut off for 80 s of full load was enough.
They had one cause. An observer was a standby, and a standby wants a recent copy, so it skips ahead and reports its log. An observer must have every block.

**The invariant.** Every committed block has a synced record, or can still get one from a saved state and an unbroken log. Only retention, a restore, a full `held/` or lost disks end that.

## The mechanism

| Rule | Decided by | It replaced |
| --- | --- | --- |
| An observer reports the last block whose entry and record are both synced, and the runs that it has | `kept` | A report of the log, made only at its end |
| Replicas free what every listed observer has passed, save the reports, and drop at the bound only what a report covers | `Observers` | The slowest and the furthest position, in memory, and an empty list as the signal to free |
| Nothing is forgotten until it is synced, so snapshots and then execution wait for records | `Scribe` | 64 MiB of retries, 30 s of patience, and giving up a slow copy |
| Loading a state changes no record. A block that is executed again is compared with its record | `Scribe` | Cutting back at every load, and putting loads off until the log had passed the old copy |
| Records follow a restore on the word of a block that comes after it, or of the running ledger | `Lineage` | Judging the whole shelf by its newest record |
| One measure says what is missing, from the first block to the last | `Coverage` | Holes between two runs |

The three deciding parts are pure, and `observer/model.rs` searches them together. They are not one type, since replicas and observers run them in different processes and consensus knows nothing of restores' lists.

## Options that failed

| Option | Why not |
| --- | --- |
| Drop the hashes that execution has passed | They normally arrive after their block has run, so none would match |
| Report the synced log after every shipment | With a full disk of records, the observer then reports blocks that have none |
| At the bound, drop an entry if a run covers it | The search loses a record: the other observer needed that entry to reach a later gap |
| Keep every entry that no run covers | Reasoned. Beside a dead observer, one lasting gap would keep `held/` full of entries that nobody can execute. Those go, and are counted as a failure |
| Give up a copy that is older than the records | A second restore from before the first offers just such a base |
| Let the newest copy decide which history the records are of | Reasoned. It may have been seeded by a replica that missed the restore |
| Wait for absent replicas, and nothing else | Reasoned. If they never return, every block of the wait is lost too, since no state precedes it. So a replica with a gap keeps a snapshot, and observers wait only while one does |
| Take the first base that a replica offers | A test lost blocks in some runs, when a replica that had just lost its disk answered first. Observers now take the earliest |
| Bound summaries by the most room ever seen | Reasoned. It would be wrong after a move to a smaller disk |

## Found on the way

- Fetched summaries were stored between the writing of a file's summaries and its deletion. That cut those summaries off again, in about one run of six of a new test. The two are now one job.
- The search showed that a report says nothing of log that is stored and not yet executed. So a full `held/` can drop an entry that such an observer needed, after the other has lost its disk. That is counted, and not prevented, since a report's format is shared with 0.5.0.

## Costs

- An observer syncs its records once a second, and reads back those of the blocks that it executes again.
- While an observer cannot write records it stops executing, so its queries go stale. Before, it went on and lost them.
- A history waits for a missing block until every listed observer has answered. A dead observer must be replaced before it goes on with a gap.
- An observer can wait for a dead replica for as long as `held/` has room, unless the replica is replaced.
- A replica whose copy fails keeps up to two more intervals of log. One that catches up from a snapshot while an observer is behind writes that snapshot a second time.
- Records that a restore gave up stay on disk until an operator deletes them.
- The stream has two more calls, `Coverage` and `Base`, and replicas two more notes. Programs of 0.5.0 refuse or ignore them. The files `held/reports`, `records/restores` and `records/summaries/expired` are new, and 0.5.0 passes over them.

None of this was measured at full size.

## What stays open

- **Five old disks.** An observer finds the lost blocks if it executes or loads a block of the same number. If it is away until the ledger has passed them, nothing shows it where the two parted. A hash that chains the blocks would, and needs a new version of the rules.
- **Three old disks.** Observers' reports could keep such a ledger from electing a leader. But a ledger must start with no observer, and a receipt leaves before any has its block, so [the limit](unnoticed-rollbacks.md) would only narrow. It was not built.
- **Two restores that no observer follows.** The blocks between them are in no backup's log, so nothing can make their records.
