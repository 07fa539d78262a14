# A moved replica counted twice

**Found by** the independent check of power cuts, script `power/moved-replica-counts-twice`.

**How it showed.** A replica was started on a new machine while its old process still ran, and the network then split with one
process on each side. Both sides committed. From 15 to 181 receipts were lost, and the venue kept credit for locks that were gone.

**Cause.** Peers recorded the new incarnation, but went on counting the old process, which had to fence itself when a keepalive
told it. The new process took its floor at the same time as it began its incarnation, and not afterwards. The successor of a
replaced holder did the same, and a report for a floor could come from a process that had been superseded.

**Fix.** Each greeting names the sender's incarnation, and both ends of a connection ignore any but the latest. Greetings are sent
again when they change, ahead of any other frame. A candidate counts no more votes once one of its voters is fenced. The floor is
asked for after three peers have recorded the incarnation, and reports count only when all four name the same incarnations.
A fenced process rejoins only when two peers dial it, so two live processes do not take the seat from each other in turn.

**Cost.** The peer protocol changes. A rejoin takes its two steps in turn, which adds about one synced write of the peers'. An
election in which a voter is fenced is lost, and held again.

**What failed on the way.** The first version had a fenced process wait for three peers to dial it. With only three replicas up it
then claimed no incarnation, and its status named the two that were present as absent. Three terms were too many for a quick model check.

**Test.** In `crates/runtime/consensus/tests/consensus`, `moving.rs` runs both processes as follower, leader and replaced holder, and
`model.rs` checks the rule exhaustively. The simulator has the fault `TwoProcesses`.
