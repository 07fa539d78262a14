# What replication costs for each block

`cargo bench -p tidewater-consensus` runs five replicas in one process, on real TLS sockets and files.
These runs shared 32 cores with a load average of 50 to 170, so only large differences mean anything.

A profile at 500 blocks a second was flat. Half the time was in the kernel, mostly waking threads and
ringing the virtual disk, and no function of ours took more than about 1%. So the way to save is to
send fewer messages.

## No answer to a commit's announcement

Each block took four messages for each follower: the block, its acknowledgement, word of the commit, and
an answer to that. The last says nothing. CPU for each block and replica, with two runtime threads, in two
alternating pairs of runs:

| Blocks a second × bytes | Answered (5cafbce) | Not answered (2954f74) |
| --- | --- | --- |
| 500 × 1,000 | 851, 758 µs | 541, 527 µs |
| 2,000 × 4,000 | 226, 470 µs | 355, 197 µs |
| 2,000 × 30,000 | 458, 400 µs | 273, 286 µs |

The middle row is noise: a starved replica batches more, which costs less for each block.

## Staggering snapshots

The first version gave each seat a different first interval. The interval grows with the state, and the
offsets drifted together: one test run ended with snapshots at indexes 74, 87, 87, 87 and 68. Replicas now
announce a snapshot, and each waited an eighth of an interval after another's, and [later a fifth](where-to-queue.md).

## The path of a block

The leader sends a block to its followers while its own disk syncs it, and does not wait for earlier
blocks. It tells the followers as soon as the block commits, because they sign checkpoints too.
A block of up to 64 steps is executed on the thread that learns of its commit, and a larger one on the execution thread.

Followers send their signatures to the leader, where relays read their proofs. A follower that has readers of proofs
asks for the signatures too. Once a `pace` the leader passes a certificate on to every replica, so each has a recent one for a new reader.
