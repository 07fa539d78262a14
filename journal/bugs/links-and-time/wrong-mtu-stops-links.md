# A wrong MTU on the leader's machine still stopped its links

**Found by** the independent check of the watchdog, script `wrong-mtu-at-leader-stops-its-links`.

**How it showed.** The venue's leader lost large packets to and from clients as well as peers. A large proof never arrived, and the link stayed stale.

**Cause.** Nothing large got in, so blocks stayed small and committed. The relay's small calls passed too.

**Fix.** The leader sends each follower 4 KiB every 2 s, to be sent back. It steps down if three that answer small questions do not return that.

**Cost.** 16 KiB a second for each ledger. A fault on the clients' path alone is left to [the relay](wrong-mtu-between-a-relay-and-a-leader.md).

**What failed on the way.** Counting proofs in place of relays' calls was dropped on paper, since the small proofs of other lanes still arrive.

**Test.** `a_leader_that_loses_large_packets_is_replaced_although_its_blocks_are_small`, in the replica crate.
