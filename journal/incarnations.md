# A witness that outlives a run elsewhere

## The problem

A replica ran from a copy of its folder in a container, acknowledged a transfer with two others, and was then started
from its first folder. That folder's witness was intact, since the container had its own `/dev/shm`. With the two
replicas that had missed the transfer it elected a leader, and the transfer was gone. One old disk was enough.

## Options

| Option | Outcome |
| --- | --- |
| Let a witness lapse some time after its process stops | Rejected. A quick move beats any limit, and three replicas could no longer restart alone after a long stop |
| Delete the witness on a clean stop | Rejected. A kill leaves it, and every upgrade would need all five |
| Always take a floor | Rejected. A restart of three would wait for the other two |
| Have peers remember each rejoin | Chosen |

The run elsewhere has no witness, so it begins with a rejoin, and a rejoin already needs three peers. The stale folder
needs two peers to form a majority, and 3 + 2 > 4. So the peers can always tell it, with no timer, and on another
machine too. A plain restart does nothing new. A rejoin costs two more round trips, side by side with its floor.

The stale replica fences itself, because replicas are trusted not to lie. A greeting comes first on every connection,
so it has heard before any vote on that connection is counted.

## What had to change with it

The file of holders was read after the connections had been opened, so a first greeting could be empty. It is now
read first.

Incarnations are ordered by the wall clock where that is later than the last one known. With a plain counter, an attempt
that only one absent peer had recorded could outrank the next, and put a sound replica back in doubt.

Seed 47 then hung at the founding. A peer that was asked to record an incarnation waited for its disk to match all that it
knew, its own incarnation included, and that changed in between.

## The rules of fencing

The peers now fence the old process themselves, since it may still be running. Three have the new incarnation on disk before the replica asks for a floor,
and any two peers include one of those three.

| Rule | Without it |
| --- | --- |
| Each greeting names its sender's incarnation. A request or an answer counts only if that is the latest, on whichever connection | An old leader or follower makes a majority with two peers, and the new process with the other two |
| A replica greets again when it has recorded news, before it sends anything else | A candidate that missed the news counts the old process beside a peer that has fenced it |
| A candidate counts no more votes once one of its voters is fenced | The new process votes again in that term, which then has two leaders |
| Incarnations are ordered first by their holder's [generation](../docs/replication.md#replacing-a-replica) | A replaced holder that reboots fences its successor |
| A process begins one only when a peer has dialled it, or three are in touch | A stray process fences the real one, cannot take over, and so stops a ledger that has three up |
| The floor is asked for after the fence. Reports count only once all four peers have recorded the same incarnations | The old process acknowledges blocks above the floor |

Acknowledgements that a leader counted before the fence stay counted, since they lie below the floor. The `model` tests try every schedule of
two terms in a model of these rules, and find a failure without each. `MODEL_TERMS=3` asks for three, which takes several minutes.
