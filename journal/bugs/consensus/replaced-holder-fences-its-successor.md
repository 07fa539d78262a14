# A replaced holder could fence its successor

**Found by** the simulator: seed 20366 at commit 6e62f02a, and seeds 30052 and 30098 at d29b4e84.

**How it showed.** Thirty seconds after every fault had healed, three of the venue's replicas were in doubt and waited for an operator. Only two had lost a disk.

**Cause.** A holder that was down for its replacement came back in doubt, and began an incarnation. It reached a replica that did not know of the
replacement either, which recorded that incarnation and later passed it on. Incarnations were ordered by time, so it outranked the successor's. The
successor took its own folder for an old one, and counted as a third lost disk.

**Fix.** An incarnation names its holder's generation, and is ordered by that first.

**Cost.** The `holders` file and the greeting are larger. Incarnations from version 2 count as generation 0, so a successor of that time is safe from its first rejoin on.

**What failed on the way.** Nothing.

**Test.** `a_holder_that_has_not_heard_of_its_replacement_cannot_fence_its_successor` in the consensus crate.
