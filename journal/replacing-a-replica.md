# A replacement is an empty disk

## The problem

A replica must be replaceable by a machine with a new address and key, while the old one may be dead,
alive or cut off. The rule for old and empty disks had been modelled for a fixed five only. "All four
others" and "three other replicas" have no evident meaning in a joint configuration with a learner.

## Options

| | Learner, then joint consensus | Keep the seat, change its holder |
| --- | --- | --- |
| The rejoin rule | Must be restated for six nodes and two majorities | Unchanged |
| Checkpoint signatures, which are by seat | Need a map from node to seat | Unchanged |
| While the newcomer catches up | Five voters, if the old one is alive | Four |
| Log entries | Three | One |

Only the second was built. A replica is usually replaced because it is dead, and then both have four voters.

## Why it is safe

openraft warns that changing a node's address in place can split the brain, since two machines may
vote as one id. Two things prevent that here. A replica never again counts a holder once its log names
a later one. And the newcomer gets a floor only from a leader whose committed log names it, or from four
reporters that each have it in their log or their configuration. What the old holder said before that
is what a wiped disk has forgotten, and the floor covers it.

## What went wrong

The first version learnt holders from the log only through openraft. After a cold start every replica
is in doubt and openraft is not running, so with old deployment files nobody knew the newcomer, and all
five waited for each other. `a_replacement_survives_a_cold_start_with_stale_configuration` found it. The
holders are now read from the disk when it is opened.
