# A leader that had resigned never stood again

**Found by** a review of the design.

**How it showed.** Only the leader reached a majority. It was cut off for 5 s and reconnected, and no leader appeared in 120 s.

**Cause.** A leader resigns by handing over. If nobody takes over, openraft still counts it as the leader, and ignores a request for an election. The library ends such a handover through its own election timer, which is off here.

**Fix.** At its turn to stand, such a replica switches that timer on for one check. openraft then asks for pre-votes, once the handover is a second old.

**Not chosen.** Restarting Raft would reload the state. Raising the term without a pre-vote could spoil the successor's election.

**Test.** `a_leader_whose_handover_was_lost_stands_again`, in the consensus crate.
