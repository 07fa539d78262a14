# Sending two followers the log in batches

## The problem

In `cascade` the fifteen collateral replicas took 4.4 cores, and executing their blocks was under a fifth of that. A flat profile showed nothing over 1%, apart from signatures.
These are shares of a collateral replica's main thread and log, by the task that ran, at 2,000 lien operations a second (`perf record --call-graph dwarf`, without LTO, with the log in memory).

| Task | Follower, % | Leader, % |
| --- | --- | --- |
| Checking signatures | 37 | About 25 |
| Executing | 15 | 9 |
| Peers' connections, with their system calls | 15 | 14 |
| `openraft`'s core and replication | 9 | 13 |
| Clients, relays and observers | 2 | 13 |
| Cutting blocks | | 10 |
| Sleeping and waking | 5 | 4 |
| The log's thread | 5 | 3 |
| Signing checkpoints | 4 | 3 |

The leader's signatures are an estimate, since their stacks did not unwind.

A follower wakes four times for a block: for the append, on the log's thread, for the acknowledgement, and for the commit notice. A disk adds two more. It reads two messages and sends two, and syncs and signs once.
The protocol needs each of those, **but of only two followers.** No task was woken for nothing, peers' signatures are not verified at all, and a commit notice gets no answer.
Each wake-up starts on cold caches, so the cost follows the number of wake-ups and not the code that runs.

## The design

[An earlier entry](replica-roofline.md) turned this down by arithmetic: a commit would wait for two fixed followers, and half of all feeds would be late. `consensus/src/fanout.rs` answers both.

| Risk | Answer |
| --- | --- |
| One of the two is slow or dead | An entry that has waited twice the median of the last eight commits goes to everyone. Whoever commits it is sent the next at once |
| One of the two syncs quickly but cannot sign | The signers of the last certificate are sent each entry at once too |
| A follower with a short log loses its turn in an election, which costs 42 ms | The seat after the leader's gets no batches |
| Margin, proofs or a standby wait for a follower | It must allow batches, once a `pace`, and withdraws when such a reader comes. A replica of 0.5.0 never allows them |
| A linearizable read waits for the next batch | Asking for the read index ends the batches |
| Distant replicas, or a quiet ledger | No batches unless 50 blocks a second commit in a median of under 10 ms |

A batch is made by not polling `openraft`'s stream of requests, so it is one ordinary append with the newest commit index. No format changes, and a block still commits on three disks.

**It costs** up to 20 ms on a collateral ledger's feeds and on `committed` reads, at up to two followers. For as long, a committed block is on three disks and not five.

## Measured

Full-size `cascade` on a quiet host, one run each and twenty minutes apart, without LTO. This build had the fixed wait of 3 ms, and feed servers still chose a follower at random.

| | Before | With batches |
| --- | --- | --- |
| The fifteen collateral replicas, cores | 4.43 | 3.92 |
| Their three leaders | 1.25 | 1.25 |
| The venue's followers | 1.57, 1.56, 1.57, 1.62 | 1.64, 1.67, 1.69 and **1.41,** which got batches |
| The whole product | 17.0 | 16.8 |
| Written, MB/s | 264 | 255 |
| A lock's home commit, and from its proof's block to the feed, mean, ms | 1.9 and 3.8 | 1.9 and 3.8 |
| Lock to margin, median and p99, ms | 7.9 and 27.5 | 7.5 and 34.0 |
| An order, p99, ms | 34 | 43 |

The venue's other replicas took 4 to 8% more, so the host was probably slower in the second run, and the gain nearer 0.8 cores than the 0.2 in the total. One pair cannot say whether the p99 is noise.

With the wait that follows the median, a 25 s crash at a tenth of the size ran alternately on six busy cores. The host grew quieter throughout, which favours the second of each pair.

| | Before | With batches | Before | With batches |
| --- | --- | --- | --- | --- |
| Cores | 4.67 | 4.46 | 4.60 | 4.19 |
| Lock to margin, median and p99, ms | 17.5 and 88 | 15.4 and 49 | 14.5 and 47 | 13.2 and 33 |

Followers of one ledger in one run need no such caution. At 3,000 orders a second a venue follower took 900 µs and 5.8 wake-ups for a block, and one that got batches 560 µs and 2.8.

**Only collateral ledgers kept the batches,** as told below, so the gain that stands is their 0.5 cores. The figures above were taken with batches on the venue too.

An observer is now shipped the log every 30 ms, and not 10, since it executes no more often. In a full-size run that other load spoiled, the eight observers' main threads took 0.16 cores against 0.29, though with fewer blocks. An observer is up to 20 ms further behind.

## What failed, and wrong guesses

- **The first build made no batches at all.** It counted every feed and every reader of the log as urgent. Each of the drill's threads subscribes at a random follower, and observers did not say who they were.
- **Batches on the venue** saved 0.25 cores for each follower that got them, and feed servers were steered to one follower so that two could (`5bf07458` has both). But `two_such_followers_do_not_slow_a_flood` then took 58 ms against 47.
  The governor's window follows the two followers that execute first, and batches go by who syncs first. A collateral ledger under load certifies nearly every block, which finds the quick ones, and the venue does not. Giving `rely_on` the governor's quorum might win this back.
- **A fixed wait of 3 ms** before sending to everyone worked on a quiet host. It would have switched batches off on a slow one, where commits take 7 ms and processors are shortest.
- **Misses of the instruction TLB** seemed a likely cause of so flat a profile, with 80 MB of code. A preloaded library moved the code into huge pages. Run beside the plain program, twice, a block cost 0 to 6% less. That does not pay for unsafe code and a private copy for each process.
- **Not signing checkpoints that nobody will use** would save 0.03 cores in all, and replicas that skip different ones could fail to certify any. A batch's signatures share one write instead.
- **Recycling segments** is done already. Zeros are written only while a log grows to its steady size. Of the 264 MB/s, the venue's observers write 78 and all collateral ledgers 55, and a venue replica's 26 are mostly its blocks and parts. The log cannot bring that to 150.

## What stands in the way

The aim was two cores. A follower that gets batches is now mostly signatures, execution and cuts. The other three replicas still need every message, and these were each judged too small for their code, by their share of a collateral follower:

| Left | Share, % |
| --- | --- |
| `openraft` publishes its metrics on each turn of its loop | 1.2 |
| The log opens its segment after each write, to see that it is still there | 1.4 |
| Each request's future is as large as the largest answer's | About 1 |

Three relays still carry every proof, and win at random. Making two of them spares would save about 0.1 cores, but a lock would wait up to 20 ms whenever the third lacked a processor.
