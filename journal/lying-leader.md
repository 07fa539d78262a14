# A leader that lies about time

## The problem

Liens end by heights, and only the leader paced those. A patched leader of a collateral ledger added 30 million to its height, and honest followers executed and signed that. A trader who owed $5,045 got all 20,000 locked units back.
No fork was needed, and no link froze.

The fix must never stall an honest ledger. That is the hard part, since an honest leader's clock jumps too: it steps to three wall clocks, it starts from the median of as few as three, and after a power cut it adds an offset from the log.

## What must be checked

| Check | What a liar still does |
| --- | --- |
| A block raises the height by one at most | Logs 864,000 empty blocks, which is a day |
| And only a `pace` after the last raise, by the stamps | Races the stamps too |
| And no block is stored whose stamp is far ahead | Holds the stamps back for an hour under fresh echoes, and then catches up at once. The venue's bound is an hour too low |
| **And no checkpoint is signed whose block arrived late** | Gains twice the tolerance, and 0.2% of the time for which it has led |

The check comes before storing, because a liar can announce a commit that nobody acknowledged. Lateness goes by arrival and not by execution, or a follower that is merely slow would stop signing.

Without the last check, a test's liar got 1,000 signatures on 250 saved-up heights. With it, none.

## Whose clock

| Option | Outcome |
| --- | --- |
| Each follower's wall clock | A ledger can be an hour ahead of its wall clocks, for good. It would stall |
| A token bucket for heights on each boot-time clock, with no stamps | Not built. A follower that was away must take an hour of heights at once, and cannot tell that from a liar's burst. Nor does it stop a stamp from ruining the ledger's clock |
| One shared clock, the midpoint of the peers' readings each second, which leaders stamp by | Not built. It replaces the leader's rules for outages, and adds traffic to every ledger. Whether it stalls after a power cut of all five was unknown |
| **Each follower follows its leaders by at most 0.2%, and asks its peers only when a stamp disagrees** | Chosen. Leaders stamp as before, and nothing is sent while the clocks agree |

A follower refuses only if three of the four other than the leader object. A replica objects to no stamp that it has stored, so such a block cannot have committed, and those three can elect a leader among themselves.

Four simpler forms of that rule were dropped on paper:

| Simpler rule | What goes wrong |
| --- | --- |
| A follower that is outvoted takes the leader's clock | The liar stamps just within two followers' tolerance, the others jump to it, and they vouch for the next step. So a follower takes its peers' clock, and never more |
| A replica that leads takes its own clock | A liar hands over at the edge of the tolerance, again and again |
| A replica that has just started counts the logged offset | A liar logs an offset of a year, and waits for two restarts. So it counts only if no two have kept time, as for a new leader |
| Peers answer by notes | A liar can fill the queue of notes, and its peers then seem to be down |

## A silent peer

A peer that has not answered for 2 s objects to nothing. So with two replicas down or cut off, a liar is believed.

That cannot be had both ways. Three wall clocks may jump and be set right, and two of their replicas then die. The survivors see a leader with a committed block that both find ahead, and must take it. A liar with two replicas down looks the same.

## The model

`no_fault_of_clocks_stalls_an_honest_ledger` runs the real replicas on simulated machines, with drift of up to 0.05% each way and the least tolerance, 4 s. Each round has one to four faults on one to five replicas: wall clocks up to an hour wrong,
isolation, a slow network, kills and power cuts. The network then heals, up to two replicas stay down, and the clocks stay wrong. The ledger must make certificates in two seconds running. `STAMP_SEEDS` sets the number of seeds.

| Rule | Seeds that stalled, of 24 with ten rounds each |
| --- | --- |
| A follower goes by its own clock alone | 5 |
| It asks its peers, and one that is down objects whenever it does itself | 3 |
| **It asks its peers, and one that is down objects to nothing** | 0 |

A stall is ten tries of one or two seconds each. The chosen rule's slowest round took four tries, which includes elections and rejoining. An earlier form of it passed 60 seeds.

Its first stall had nothing to do with stamps: after power cuts, four replicas waited to hear the fifth before they rejoined. The model now starts the rest in that case.
At first a follower also waited for a dead peer's 2 s although three had already objected. Meanwhile the liar counted as alive.

## What it costs

Callgrind counted five replicas of an idle ledger for ten simulated seconds, on the simulated clock. `cascade` was not timed.

| Work | Instructions |
| --- | --- |
| Judging an append, on average. A third had a block | 265 |
| Judging one block's stamp. Its size does not matter | 251 |
| The leader's clock, once a `pace` | 359 |
| Before signing a block | 38 |

Each newer certificate that a link accepts is also copied once, which was not counted.

## Conflicting checkpoints

A link keeps the newest certificate that it accepted. Another freezes it if the two differ at one block, if a later block has an earlier term, stamp or height or a shorter lane, if lanes of one size have different roots, or if the height has outrun the stamps.
The last catches a liar that keeps two followers on a slow branch and races the other two. The freeze comes after that branch has ended its liens, so it only stops new risk.

## What is left

- A fork whose lanes differ only in their messages, and never have the same size, fails as `wrong_root` and freezes nothing. Proofs would have to carry the hashes to the left of their run.
- A liar can log a block that no replica can decode, or of an earlier version. All stop at it, at each restart too. Decoding before storing would put that work on the path of every commit.
- A liar that announces the right time and stamps its blocks late gets no signatures, but keeps its place.
- A key handover is signed with a later block, so its own block's lateness does not count.
- The simulator's liar strikes only after the other faults have healed, and never forks.

## A replica that is catching up cannot object

Seed 6493 stalled an honest ledger for good. Two replicas had stored a block from a clock that had stepped ahead, and the other three objected. But one of those was catching up, and could not help to elect another of them.
So only the first two could lead, and each was refused in turn. A replica now gives no opinion until it is sound, and counts as down meanwhile.
