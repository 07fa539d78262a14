# A stray second process stopped a ledger that had three replicas up

**Found by** a reading of the code, and then reproduced in the consensus crate.

**How it showed.** With two replicas down, a second process was started for one of the other seats, on an empty folder. The ledger stopped, and
stayed stopped until a fourth replica came back.

**Cause.** The stray process announced a new incarnation at once, and the two peers that heard it fenced the real one. Neither process could then rejoin, which takes three peers.

**Fix.** A process begins an incarnation only once a peer has dialled it, which shows that the seat's address leads to it, or three peers are in touch.

**Cost.** A rejoin starts a round trip later. If one of exactly three peers fails during a stray process's rejoin, the ledger still waits for another.

**What failed on the way.** Waiting for three peers alone was rejected on reading: with fewer up, no replica in doubt could answer its peers, so an override of one could not finish.

**Test.** `a_stray_process_does_not_stop_a_group_that_has_only_three_up` in the consensus crate.
