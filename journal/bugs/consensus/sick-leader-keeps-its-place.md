# A sick leader kept its place

**Found by** the independent checks of storage and of clients' records, scripts `storage/hung-disk-on-new-leader`, `storage/large-packets-lost-at-leader`,
`storage/leader-that-cannot-be-dialled`, `storage/proofs-stop-at-one-leader`, `record/undialled-replica-wins-and-stalls`, `record/leader-peer-port-cut` and `record/leader-client-port-cut`.

**How it showed.** One fault on the leader's machine stopped its ledger or its links for as long as it lasted, with four healthy replicas.

**Cause.** A leader was judged only by heartbeats. Commits, execution, followers' notes and clients each use another path, and nothing watched them.
The one notice that execution was clogged was thrown away in a term's first 10 s.

**Fix.** One watchdog, in `consensus/src/watchdog`, reads states and not news. When some work stands still it asks the followers, and steps down only if
their answers put the fault on its own side and one of them is fit to lead. It then sits out. A client that cannot reach the leader lets the followers turn a call away, which is the evidence for that fault.

**Cost.** Such a fault stops the ledger for about 2.5 s. A hung disk of records costs 0.7 s, where it cost 0.3 s late in a term. A leader that no relay calls asks
its followers four times a second. Anyone can move the leadership of a ledger that no relay calls, at most four times in 15 s and ever more rarely.

**What failed on the way.** A deadline for commits, scaled by the measured sync, was dropped on paper: disks that become slow all at once have not been measured yet. Asking whether
a follower has the entry and is waiting for its disk needs no measure. Counting status questions at followers as clients would have deposed an idle leader whose followers are monitored.

**Test.** `crates/runtime/replica/tests/replica/sick.rs`, which has leaders that must go and leaders that must stay.
