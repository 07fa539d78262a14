# A sick leader keeps its place

**Found by** the independent checks of storage and of clients' records, scripts `storage/hung-disk-on-new-leader`, `storage/large-packets-lost-at-leader`,
`storage/leader-that-cannot-be-dialled`, `storage/proofs-stop-at-one-leader`, `record/undialled-replica-wins-and-stalls`, `record/leader-peer-port-cut` and `record/leader-client-port-cut`.

**How it showed.** One fault on the leader's machine stopped its ledger or its links for as long as it lasted, with four healthy replicas.

**Cause.** A leader is judged only by heartbeats. Commits, execution, followers' notes and clients each use another path, and nothing watches them.

**Fix.** None yet. It needs one watchdog for all four. That must wait until a change of leader no longer cancels the book.

**Cost.** None.

**What failed on the way.** Nothing was tried.

**Test.** The three tests in `crates/runtime/replica/tests/replica/sick.rs` are expected to fail.
