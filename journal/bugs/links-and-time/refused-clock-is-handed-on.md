# A clock that had been refused was handed from leader to leader

**Found by** the simulator's seed 212, before any release had it.

**Cause.** Three wall clocks were ahead for a moment, and the leader stepped to them. By then two had been set right, so three followers refused it, and one took its clock.
But a leader kept its own clock as its anchor, whether or not its replica would accept that stamp from another. A new leader goes on from any two anchors, so it began at the refused clock, was refused, and kept that clock too. The ledger never committed again.

**Fix.** A leader's anchor takes a stamp only if its replica accepts it, as a follower's does. Two anchors that are ahead are then two replicas that do not object, and three objections cannot be had against any other leader.
