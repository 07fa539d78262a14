# The simulator's newcomer locked on a dark link

**Found by** the simulator, seed 400075 at `b26b6529`. The mistake was in the simulator, and is fixed.

**What happened.** After the faults healed, a new trader never got margin for its lock.

**Cause.** The whole venue lost power at 8.35 s, and one link had made no round trip by 11.29 s, when half of that seed's seizure window had passed.
The newcomer's lock was proven at 11.22 s. So its claim lapsed with the link's others, as [documented](../../../docs/collateral.md#after-an-outage), and all
50,000 units went home. The newcomer locks only once, so it waited for ever.

**Fix.** The newcomer now waits until the venue shows the link as fresh. It still locks only once, and has the same 30 s for everything.
Locking again after a refusal would have hidden a lock that was really lost.

**Test.** The seed is in `ONCE_FAILED`.
