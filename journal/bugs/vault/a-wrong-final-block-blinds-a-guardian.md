# One wrong final block blinded a guardian

**Found by** an independent test of [the follower](../../following-the-chain.md), before its release. For three seconds the guardian's node answered from a longer chain. The guardian then saw no request, even after a restart on a sound node, and thieves took the reserve.

**Cause.** The follower never went back from the highest final block that it had heard of, and had saved that.

**Fix.** It goes back whenever the node does. It keeps what it has checked if the earlier block is one that it knows, and otherwise starts again.

**Cost.** A backend that is over 1,024 blocks behind, or lacks the follower's last block just after a restart, makes it check every block again.

**Test.** `a_guardian_recovers_from_a_final_block_of_another_chain` and `a_follower_goes_back_with_its_node_and_keeps_what_it_has_checked`.
