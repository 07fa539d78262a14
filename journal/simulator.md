# The simulator: a runtime for each process, and what it found

**Problem.** The real code uses `tokio::spawn` and `tokio::time` freely, as does `openraft`. A crash has to end every
task of one process and no other, and a pause has to hold its timers.

**Choice.** Each simulated process gets a paused tokio runtime of its own, and all are stepped a millisecond at a time.
A crash drops the runtime. One shared runtime would need every task to be spawned through the host, and a single
forgotten one would outlive its crash. That was not built.

The guess was that stepping 26 mostly idle runtimes would dominate the cost. In a profile of three seeds the only
symbols above 3% were Ed25519 arithmetic, and the rest was flat, so nothing was tuned. Signatures are really checked.

The observer is an ordinary client of each replica's record stream, so the product has no hook for the simulator.

**Determinism.** It held from the first run between processes. Comparing two runs inside one process found a leak: tokio
drops a runtime's tasks in an order that depends on process-wide task ids, and their sockets closed in that order. A
process's sockets now die before its tasks.

**What failed.** Seeds change meaning as the code changes, so each fault in the product also has a test of its own
(8393 shares its neighbour's). Four runs of about 10,000 seeds had 6, 3, 3 and 1 failures, in that order.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 25, 45, 52, 69, 96 | A key handover's checkpoint was cut in the middle of its block, and left out that block's messages | It is completed at the end of the block |
| 47, 87, 92 | A leader with a wrong wall clock greeted a client, which then set every deadline too far ahead for good | The client reads the clock again after a refused deadline |
| 8393 | The same after a long jump forward, where the refusal is `outcome_forgotten` | The same |
| 5816, 3842 | **A fork that lost acknowledged writes.** Three replaced replicas were still being restarted, and forgot each time that they were replaced. When two current replicas lost their disks, the five formed the old group again and elected a leader | A replica keeps the roster on disk, and a replaced one never runs again |
| 3842 | After rebuilding its state, a follower never named its leader again | The leader is news again when Raft restarts |
| 3939, 6844, 7250, 1839, 2532, 8428 | A successor that was seated through the deployment files became leader before the ledger listed it, and no client could find it. Even a client with the new file went back to the ledger's older list | A client never goes back to an earlier holder, and the operators resend the change with their new file |
| 7337 | Three disks were full for a moment, and the other two replicas were behind. A failed write of records dropped them, so some committed blocks had no record anywhere, and the audit could not go on | Records are held back and written again, and a snapshot waits up to 30 s for them |
| 174, 3, 8428, 5957, 6493 | With every seat replaceable, clients and wiped replicas could not find a ledger. In 8428 a wiped founder took a replaced one, as lost as itself, for its group | [Notices at linked ledgers](replacing-a-replica.md#when-every-listed-replica-is-gone), read unless three peers answer |
| 4954 | [The simulator's own fault](independent-check.md#seed-4954): a step of all the venue's clocks missed two successors, so three clocks were an hour wrong, which P2 does not allow for | Successors are stepped too. No replica code changed |

The fork showed in 2 of 10,016 seeds, and needs replacements, which the first version of the simulator did not draw.

Other failures were the simulator asking for more than is promised. Each narrowed the faults or changed the model:

| Seeds | Cause | Change |
| --- | --- | --- |
| 236 | Most of the venue's clocks went back by more than the seizure window across an outage. The next leader undercounted the time, and its bound fell below the real height | The promise assumes that clock error stays below the window, and no replica can see this. Four of the venue's clocks now keep to it |
| 98, 174, 190, 215, 228, 258 | The ledgers were healthy, but clients could not find one. In the two seeds that were read, all five of its seats had been replaced | One seat was spared, until clients could ask a linked ledger |
| 46, 175, 212, 263, 275 | Replicas stayed in doubt. In the seed that was read, they lost their witnesses while a replacement was half recorded, and waited for that seat | A real wait, and a safe one. The simulated operators stepped in, until [it was removed](replacing-a-replica.md#finishing-without-an-operator) |
| 4519, 5035, 5857 | A process that had lost power finished its millisecond, and saw the boot clock restart | Each boot has its own clock |

## Faults that look like health

Moved folders, states that go wrong in memory, impostors and clocks that run ahead were added with their fixes. To see that
they can fail, all four fixes were switched off at once, and 100 seeds were run.

| Failure | Seeds | Fix that it points to |
| --- | --- | --- |
| A fork, a lost acknowledgement, or a read of a block that never committed | 21 | Incarnations |
| A wrong state was loaded | 9 | Comparing snapshots |
| No recovery | 9 | Rosters from three replicas |
| The height bound was too low | 4 | The clock's offset |

One more failed in a link's repair, and was not examined. With the fixes on, seed 148 showed that a wrong state may rightly be outvoted,
which the simulator had taken for a failure.

## Past runs

Of 7,100 seeds from 50,000 to 59,999, run with `--keep-going` in release builds of `c0450bed` to `95aa2911`, four failed. One was a mistake in the simulator. The faults behind the other three are fixed.
A seed averages 12 simulated seconds, and takes about 7 s of one core of a cloud virtual machine.

`fuzz/run 300` found no failure at `ad49a879`. On a busy machine, the targets got through from 6,000 inputs for `messages` to 3 million for `peers`.
