# Checking order signatures on every replica, or once

## The problem

In `cascade` on one machine, checking the venue's signatures five times took 9.5 of the 26 cores in use
(`where-the-time-goes.md`). The leader checks each command before the log anyway, so the followers could take
its word.

That would give up something. With five checks, a replica that is broken into can delay or drop a trader's
commands but cannot make one up. With one, whichever replica leads can forge an order, a release or a payout for
any account, and the others will execute it and sign the result.

## Both sides

`880767e` checks on the leader alone, and `ccddadc` undoes it. The scenario is `cascade` cut to 16 s, on 32 AMD
EPYC threads.

| | Every replica (`10ea4ed`, three runs) | Once (`880767e`, six runs) |
| --- | --- | --- |
| A venue follower's checking | 2.0 to 2.1 cores | 0.10 to 0.14 cores |
| The five venue replicas | 13.4 to 14.4 cores | 7.8 to 9.7 cores |
| Orders served | 78 to 85% | 85 to 100% |
| Lock to credit, p99 | 460 to 870 ms | 170 to 590 ms |

This is not a clean pair. The runs were meant to alternate `880767e` with `ccddadc`, but the two shared a build
folder and all six used the first binary. The left column is therefore an earlier commit, without the spacing of
blocks, on another machine of the same kind. The right was built without LTO, and its host took 6 to 17% of
the processors' time. Only the first row is due to the choice alone. A later commit with the spacing and five
checks, `5fd6ef3`, served 76 to 84%.

## The choice

Every replica checks. Checking once saves about two cores on each follower at 60,000 orders a second, which
matters only when replicas share a machine, and it still missed the headline. On a machine of its own, a follower
checks on spare cores while the block is being synced.
