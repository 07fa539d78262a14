# Starting from a peer's snapshot

## The problem

A wiped replica took 14.8 s to come back, against a goal of 15. And after faults that restarted several replicas, the
venue served 6,900 orders/s for up to 20 s.

Both had one cause. At full size a snapshot is about 330 MB and is taken after as much log, some 35 s of it, and log
replays at about five times the speed that it was made. So a replica that started from its own snapshot, or from the
leader's, could have 8 s of replay before it, and more on a busy machine. Until two followers had finished, the leader
took commands only in the ten blocks a second that raise the height: 10 × 128 KiB is 6,900 orders.

## Options

| Option | Outcome |
| --- | --- |
| Take snapshots more often | Rejected. They had just been made rarer, for the sake of `cascade` |
| Have a peer take a snapshot on demand | Not built. It helps nothing when all five restart |
| Skip the signature checks in a replay | Not built. They run on other threads than execution does |
| Fetch the newest snapshot that any peer has | Chosen (dc36272). It costs nothing until a replica starts |

The leader also stopped holding back for followers that are far behind and gaining fast. Their replay takes most of
their time whether or not it does.

Full size at 40,000 orders/s, one run of each, on a shared machine. The first had a slow disk while its wiped replica
rejoined, and the second also has compressed snapshots, so neither row is all this change's doing.

| | f137cff | dc36272 |
| --- | --- | --- |
| All five killed for 1 s: the longest gap between answered orders | 10.5 s | 3.3 s |
| The slowest replica to come back, after that or a wiped leader | 21.4 s | 4.4 s |

Fetching took 0.5 to 0.7 s, even with four fetching from one peer, and loading as long again. In the whole of `failover`
at d859a29, the slowest to come back took 8.4 s. That one had an old disk, and replayed 40 s of log.

## What went wrong

A replica keeps an unbroken chain of records, so jumping past its last record drops them all. After a power cut that
would have left one copy of the ledger's history. `records_outlive_compaction_and_a_power_cut_to_all_five` caught it. A
replica now jumps only as far as its records reach, unless no peer has the log.

## Light blocks

`drills/replicas.toml` passed on a quiet machine and missed on a busy one, always after the whole venue was killed. Its
state is a few megabytes, but its 8,800 blocks did not come to the 32 MiB that called for a snapshot, so all were
replayed: 3.9 s beside seven other drills. An idle ledger could gather far more. Blocks are now counted as well as bytes.
