# Executing a block while it replicates: measured, and not built

## The idea

A block waits for its commit, and then for execution. Doing both at once would save the shorter, and let the governor's window hold only the work that waits for the thread.
An earlier prototype took a fifth off a lock's p99, on a noisy host and with cuts and records on every replica.

## The measurement

`e9f223c9` is unsafe: nothing undoes a block, and queries see uncommitted state. It changes its mode every 2 s. These are from the crash of two runs of `cascade`, on 32 threads of a quiet virtual EPYC,
with records on one replica and parts written over 500 ms. Each row has 20 s.

| Who executes early | Window | Lock p50; p99, ms | Order p50; p99, ms |
| --- | --- | --- | --- |
| Nobody | Today's | 13.1; 38 | 12.9; 50 |
| The leader | Today's | 13.3; 40 | 11.4; 135 |
| The leader | 3 ms | 14.7; 41 | 12.3; 106 |
| All five | 3 ms | 13.4; 39 | 12.1; 56 |

Locks gained nothing, and the median order gained up to 1.5 ms. The orders' high p99s come mostly from the first run, and their cause was not traced.
A commit takes 2 to 3 ms here, and a block late in the crash takes 5, so a lock waits for the blocks ahead of it and not for its commit. A lock also needs followers: three sign its checkpoint, and its feed came from one.

So it was not built. Try it again where a commit is long beside a block, as with replicas 2 ms apart, or once execution is cheaper and feeds read the leader.

## The design that it would have

- **Only the leader runs ahead, and only with its own blocks.** Then one replica at most holds a block that is truncated. A new leader waits 10 s before it starts, so that reloads cannot add up to a lost majority.
- **A truncation reloads the snapshot and replays the log,** while the replica goes on voting. `table::trial` could undo a block instead, but it clones the shell and every written row for each block, on the thread that limits the venue.
- **Some blocks wait for their commit:** those that start a cut or an export, hold an operation, or change the version. Then only the head and the block's effects need holding back.
- **A read waits until the state has no uncommitted block,** and stops further ones from running meanwhile. A leader that is cut off must reload before it answers `committed` reads.
