# Replicas keep no records, and hold the log for observers

**The problem.** Every replica wrote every record: 143 of the 438 MB/s that `cascade` wrote, and with one copy a lock's p99 fell from 120 ms to 73. [Observers](observers.md) now make them.
But an observer can make a record only by executing its block, and a busy venue purges its log within seconds. So something must keep each block until the observers have it, without ever making a block wait.

## Where the purged entries go

| Option | Verdict |
| --- | --- |
| Put off the purge | Reasoned. A store reads its whole log at each start, so restarts would grow with the outage |
| Rename purged segments into `held/`, as first designed | Reasoned. A segment also holds entries that were later truncated, so reading one needs an index of all later ones. It saves no writes either, since each segment that is not recycled is replaced by one filled with zeros |
| **Copy what some observer lacks, a round before its purge** | Built, in consensus's `hold/`. The store is unchanged, files hold only committed entries, and nothing is written while observers keep up |

The copy keeps the log one round of purges longer. A copy that hangs is given up after eight rounds.
A replica that takes a peer's snapshot first copies the entries that it knows to have committed. Without that, the only two replicas that executed a block could both drop it.

## What to drop at the bound

The first design dropped the oldest entries. That makes all the rest useless, since no observer can execute a block without those before it. Never dropping is wrong too: one dead observer would fill the folder, and the other would then lose blocks at its next restart.
So a replica drops the oldest entries only if some observer has them, and otherwise stops holding. `at_its_bound_it_keeps_the_oldest_blocks_that_no_observer_has_and_goes_on_voting` tests both.

## The base

An observer makes the founding state itself, so a founding needs none. One rule covers restores and overrides, on every replica that executes them: before a snapshot of a later history replaces its own, a replica copies its own.
The first start with observers listed does the same, unless they have already passed that snapshot, as in a rolling upgrade.

## Old records

The first design had the operator copy a replica's `records/` to each observer after an upgrade by restart. In its place an upgraded replica serves its old files, read-only, and observers fill their gaps from it as they do from each other.
So both kinds of upgrade are the same, and no order of steps loses a record. Each file goes once two observers report its blocks.

## The hash of effects

0.4.0 compares a hash of the checksums of each second's records. So a replica still encodes each record, into one buffer that it reuses, and takes its CRC. It no longer compresses or writes it.
The rolling upgrade from a54a5ae5 shows that the values agree, since three replicas outvote any that differs.

MEASURED

## Found on the way

A replica noticed a task's panic only until the first of its tasks had ended well. None had ever ended, until the one that follows the list of servers returned at once in tests.

## Left to do

- Measure the lock's p99 at full size, with and without this change alone.
- The encoding for the hash could go once no replica of 0.4.0 is left, by hashing the bytes that feeds already encode.
- While one observer is dead, replicas write their log twice until it is taken off the list, even after its place has been dropped.
- A change of the list needs no signature and is copied by hand. `doctor` reports lists that differ.
- The forwarding in `serve/past.rs`, and `records/inherited.rs`, serve only upgrades. The first can go in the next release.
