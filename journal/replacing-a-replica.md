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

## Finishing without an operator

Reboots in the middle of a replacement could stall a ledger until its operators edited all five files, and the simulator
had been changed to do that for them. There were three waits behind it:

| Wait | Fix |
| --- | --- |
| With no leader, no log could record the newcomer, so nobody vouched for it | The note of holders on disk counts too. Writing it advances the witness, so an older copy of the folder is doubted |
| The old holder was the only one to know, and had stopped | It stays until three others say that they have noted it |
| The change was never confirmed, so nobody had started the newcomer | It is started from the proposal, and is turned away until that has run |

## When every listed replica is gone

A client whose file named only replaced replicas could not find the ledger, and the simulator spared one seat for that.

| Option | Outcome |
| --- | --- |
| Replaced replicas stay up to point the way | Rejected. They are usually dead, or their keys are exposed |
| Clients save what they learn | Rejected. It does nothing for a client that was away |
| Ask a linked ledger, and believe it | Rejected. One ledger could then pose as another |
| Ask a linked ledger for notices signed by the lost one's link keys | Chosen (e26f09d). The handovers from the founding keys are already kept for good |

With every seat replaceable, seed 174 failed as expected until the notices were in. Seed 3 then showed that a replica can
be lost in the same way: the last founder, with a wiped disk and the founding file, turned all four peers away as
strangers. It now reads the same notices.

The first version believed one replica of the linked ledger. Retired keys can sign a notice, and only that ledger's quorum
knows that they are retired, so three of its replicas must return it, and they must be known from the file or from
notices, not from each other. Held to strictly, that failed seeds 5957 and 6493, where every ledger had lost three founders,
so with no quorum left to ask the survivors are believed. A link's repair breaks the chain of keys, so after one a new file is needed.

## One replica's word

Clients took a whole roster from any one replica, and believed whoever claimed to lead. A replaced machine that founded a
ledger of its own misled a gateway in 2 of 6 starts, and `operator refresh` in 10 of 20. A holder now takes three known
replicas or a notice, and a leader takes three that know of no successor to it. The survivors of a linked ledger still
say where to look for notices, but their word is no longer kept.

Requiring three for everything failed two tests in which one replica is all that a reader can reach. Records and committed
reads therefore accept one, after a search has found nobody to contradict it.

That has a price, which seed 249 showed. After a link's repair no notice can be checked from the founding keys, and one or
two surviving founders no longer suffice, so such a file must be refreshed before its third replica is replaced.

## How a newcomer gets its floor

The leader writes the new holder into the log, and gives it a floor only after that entry has committed. With no leader, the
newcomer takes its floor from the reports of all four, once each has noted it on disk. They tell each other
what they have noted, and the old holder stays until three have, so the news outlives any reboot.

## Which notices a replica believes

The rule is three link keys, and three replicas of the linked ledger that return the notice.

| Its data folder holds | It checks notices from |
| --- | --- |
| A state that is loaded | That state's link keys, or their successors |
| A state that is still loading | Nothing: it does not ask until the state is loaded |
| No state, or a damaged one | The founding keys, or their successors |

No handover leads to the keys of a [repair](../docs/runbook.md#repair-a-link), so it takes those from three replicas of the linked ledger. Since they could make
keys up, it then believes a holder only if three replicas in its file do not contradict it, and one of them names that holder too or the ledger's operators have signed for it.
It gets those signatures from the holders themselves, and checks them from the latest operators that it knows.

If three of the linked ledger's own replicas have moved, two that remain must agree on where the others are. What those say needs the word of a replica in its file.

A replica executes no log until it has a leader, so after a restart it knows only the rotations in its snapshot. Keys that it does
not know to be retired can mislead it only if three replicas of the linked ledger still accept them too.
