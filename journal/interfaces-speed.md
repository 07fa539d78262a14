# Idling, the audit's cost, and the checks' own time

[The figures](figures-of-the-interfaces.md) have their own page. Comparisons here are of `89f50fa` and `8e0c7df`, run
alternately three times each on an otherwise idle virtual machine with 32 AMD EPYC threads, unless they say otherwise. Other
changes lie between those commits too, among them compressed records and the end of huge pages.

## An idle cluster

It took 0.83 core (0.81 to 0.86), against a goal of half. The guess was a polling loop. Each thread's wake-ups showed none:
the log threads and the replicas' runtimes led, and both follow the number of blocks. A collateral ledger cut about two blocks
a pace and the venue between four and five, where one raises the height. Most of the others held only a proof with no messages,
which keeps a link fresh.

| Option | Verdict |
| --- | --- |
| A longer pace when idle | Heights would stop measuring time, and lien lives are counted in them |
| Fewer heartbeats, or none just after a block | Not built. It narrows the margin before a false election |
| Relays that skip empty proofs | Relays are not trusted, so the saving would rest on every one of them |
| The leader lets an empty proof join its next block | Chosen |

Such a proof waits at most one pace. It does not wait if it brings a term or keys, or if the proof before it echoes a stamp
older than a quarter of `stale_after`. So a failover, a link that is recovering and a slow path are served as before, and
anything with a message takes the waiting proofs along at once. The venue's bound on a height can be one or two higher, which
is the safe side. The local market maker also sends one command where it sent three.

Wake-ups fell from 10,300 to 6,600 a second (one sample each, on a busy machine), and the cost to 0.55 core (0.50 to 0.56).
That still misses. A trace of a follower shows what is left in each pace: the block, its commit, a checkpoint's signature sent
to four peers and four received, two heartbeats, and about four timers. The next things to try are the timers, such as the
check for a snapshot, and sending signatures to fewer peers.

## The audit

A drill's process takes three cores in `cascade`, and the audit was the suspect. A saved record of that drill's loading and
first 52 seconds, with 4.6 million commands and 8.3 million fills, took 22 s of one core. So the audit is about a tenth of it.

A fifth of that time was in valuing accounts, and about as much in the first touch of an account or its positions. Now the
accounts of 128 events are read together, so that their cache misses overlap; products and quotients that fit 64 bits take one
instruction; and an index by expiry is left alone when the expiry has not changed. It checks all that it did, and counts the same.

| | Before | After |
| --- | --- | --- |
| That record, side by side on a busy machine, once | 21.9 s | 17.2 s |
| A saved record of loading and 10 s at 200,000 orders/s | 14.2 s (13.1 to 15.1) | 13.4 s (12.9 to 13.9) |
| The audit's thread beside that load | 0.58 core (0.55 to 0.64) | 0.55 (0.51 to 0.58) |

The quiet machine does not confirm the first row: its ranges overlap, and the venue served a little less in the later runs.
What it does show is that one thread keeps up with 200,000 orders/s at under two thirds of a core. Checking ledgers on
several threads would add speed that nothing needs.

## Commands as JSON

A command is read, written again, and the two shapes compared, since serde accepts more than the schema does. Both shapes were
trees of owned strings. With trees that borrow from the text, a command of 99 orders from 16 callers costs a gateway 1,019 µs
(1,000 to 1,104), from 1,363 (1,267 to 1,489). That is less than hoped, and the stream's cost for the same fell from 251 to 218
with no change of its own. It is still read three times; a deserializer that is strict by itself would read it once.

## The checks

`.ci/run` took 21 minutes on 32 cores, one step after another. They
now run in two halves, builds and then tests, each in lanes side by side, so that no cluster competes with a compiler. The
build with planted bugs reuses the tests' libraries, and `cargo-deny` comes built. From an empty machine at `d73860d` it took
7 min 7 s, once: 204 s to build and 223 s for the slowest lane, the 27 drills. With under 16 cores the lanes run in turn.
