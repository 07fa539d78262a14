# A read that was right, and a day old

**Problem.** The test of a cluster that is stopped overnight failed once in CI: `tidewater up` had said that it was ready, and
every claim was lapsed. That is the state in the moment between a new term's first block and the links' first echoes, which `up`
waits out.

It had asked too early. A linearizable read waited for the entry that begins a term, which holds no block. For a few milliseconds
after that, the newest state was yesterday's, and it called every link and price fresh. The answer was linearizable and named its block,
but every caller takes "fresh" to mean now. A client that set its clock from it would also sign deadlines that had passed.

| Option | Verdict |
| --- | --- |
| Make the test wait for its claims | It would have hidden the fault from the only test that saw it |
| Make `up` compare the stamp with its own clock | `status`, `/ready` and every client would each need the same, and a true clock |
| The read waits for a block of the current term, executed within `stale_after` | **Chosen** (cb0df5b). A leader cuts one at once, so it costs one commit after an election |

The second condition is for a machine that slept, where the term does not change. The test fails without either.
A gateway's clock had the same fault, since a follower names its leader before it has executed anything of that term.

**What is left.** A block that is in flight when all five machines sleep executes on waking, and counts as recent. A read can get its old stamp until
the next block, at most a `pace` later. Tracking when each block was stamped would close that, but a follower would then refuse reads for
a long time after its leader's clock had stood still, so it was not built.

**The same cause, in `/readyz`.** A head's age counts from its execution, so a follower that restarted within a term was "ready" from the
first old block that it replayed, and a rolling upgrade would have gone on to the next replica.

| Option | Verdict |
| --- | --- |
| Count age from the stamp, by the term's smallest `executed_at − stamp` | Replay outruns the clock, so each replayed block sets a new smallest offset and has age zero. It would close only the window above, at the same risk |
| Compare execution with the replica's own commit index | That index stops at the end of its own log, which is short after an absence |
| `/readyz` passes the barrier of a linearizable read | **Chosen**. It needs no clock and no threshold. A probe costs a round of heartbeats, and may take 2 s |
