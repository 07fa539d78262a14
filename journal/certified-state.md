# Certifying the state

The aim was that anyone can check the backing offline, and that a trader need not believe a gateway, for under 0.1 cores on a venue replica.
[The manual](../docs/backing.md) says what was built.

## What the roots commit to

| Option | Outcome |
| --- | --- |
| The stored rows' own hashes, as in the prototype | It cost 0.03 cores. But the venue's layout would become a public format, rows are placed by arrival so absence needs a second index, and a full statement would carry every order. Not built |
| Records that the rules keep up to date | Hashing and encoding would be on the executing threads, and in every rule. Not built |
| Records derived from the rows that a cut has already copied | Chosen. The rules gained one file each. The stored rows are still covered, by one more root |

A tree's shape follows from its records alone, so replicas agree however they came by them, and nothing more is stored. There is one form of proof, the tree with other owners' parts pruned.
It serves for one record, for all of an owner's, for absence and for the whole tree, so there is one reader to get right.

A quiet ledger used to save a cut only seldom, and so had no recent state to sign. It now makes a cut each second that is hashed and not written.

## Comparing ledgers that are never at one moment

The prototype took one state of each ledger, and the messages between them. That leaves two holes.

- If the venue was ahead, only the venue vouched for the locks that it had applied since the home's state. So a statement has a later home state too, whose lane must lead through them.
- If the home was ahead, it might have applied drops that the venue's state had not sent, and a false claim could be dropped later and so pass. So the home's first state must come before the venue's.

Counters of all that ever flowed in would let the short form be exact with no messages. They would be new state in both sets of rules, and were left out.

## Defaults

The command line proves reads through a gateway by default. The Rust library does not, since a proven read waits for the next cut while anything changes, which a market maker's loop cannot afford.
A gateway could claim that version 4 is not active in order to have its word taken, so that answer sends the read to the replicas.

## What failed

- A crate of 256-bit integers broke type inference across the workspace by its `impl`s for primitive types. Numbers are bounded before any arithmetic instead.
- Proving inside the client's ordinary query made that future recursive, and too deep for the compiler in its callers. It is boxed.

## What it costs

`cargo bench --bench traffic -- cascade` times the recording thread on the traffic of `cascade` at full size, with 2.4 million positions. These are milliseconds of processor time
for each second's cut, at the median, on a shared AMD EPYC with SHA instructions. So 50 is 0.05 cores. The rows' own hashes, most of which version 3 also paid for, took 25, 34 and 54 more.

| Records | Calm | Rush | Crash | The crash's worst second |
| --- | --- | --- | --- | --- |
| Drafted from every row that a cut holds | 30 | 44 | 59 | 71 |
| Only from rows whose hash changed, as now | 21 | 35 | 53 | 66 |
| The same, in a second run, with leaves of 1 KiB as now | 21 | 34 | 58 | 69 |
| Leaves of 512 bytes | 21 | 38 | 59 | 77 |
| Leaves of 2 KiB | 23 | 39 | 61 | 73 |

The first design cost 67, 109 and 150 in a build without link-time optimisation, while the machine was far busier.

On an overloaded machine that served 14% of the orders, a short statement took 0.1 to 0.8 s to make, and a full one 4 to 6 s. That had 397,000 claims, and its surplus was within $1.21
of the venue's own figure, which is about half a millionth for each position. Python took 18 s to reach the same sums. One account's proof had 10 KB, and verified in about 1 ms.

## On a running cluster

`scripts/time-backing` ran the first 36 s of `cascade` at full size, which include the breach, on 32 threads of an AMD EPYC. Commit `9be6ee76` adds a switch that turns off
records, unsaved cuts and the signing of states. Runs with and without it alternated.

| | Not certified | Certified, with 43 statements in each run |
| --- | --- | --- |
| Cores of a venue replica's recording thread | 0.048 to 0.052 | 0.105 to 0.121 |
| Cores of all replicas and relays | 17.7, 17.2, 17.4 | 17.4, 17.5, 17.4 |
| Lock to margin, p50 in ms | 17.5, 13.8, 14.7 | 16.1, 16.2, 14.8 |
| Lock to margin, p99 in ms | 58.1, 41.2, 42.0 | 63.0, 57.1, 54.5 |
| A full statement of 97 MB, worst time to verify | | 0.58, 0.62, 0.65 s |
| An account's, median | | 1.1, 1.4, 1.1 ms |
| An account's, worst | | 8.4, 6.6, 4.7 ms |

All 129 statements were `backed`. Certifying costs a venue replica about 0.065 cores. The p99 misses the goal of no measurable cost: it rose by 5 to 16 ms, mostly in the venue's feed.
The host kept the first run's processors waiting for 11 s, and the others' for under 3 s.

These runs do not say how much of that is certifying itself. The readers shared the machine, and the script then found an account with `tidewater risk`, which has a replica copy its whole state.
The largest process grew from 1.3 to 2.4 GB, probably for that copy. The likeliest other cause is that all 20 replicas update their trees at the same moment, on one machine.

## An account's statement in a crash

It carries every message in flight, since a lane is one tree for all owners. With 19,000 of them it took 17 to 21 ms on the overloaded machine. These are the best of 200 runs
on synthetic statements, on a busy machine and without link-time optimisation. Reading the file adds about 0.5 ms for 19,000.

| Change | 19,000 messages | 60,000 |
| --- | --- | --- |
| All decoded into a list, and every lock and result indexed | 9.2 ms | 37.9 ms |
| Decoded as they are used, with only the owner's locks kept | 6.8 ms | 23.2 ms |
| Also a thread for each ledger and lane | 3.6 ms | 9.3 ms |

Over half of what is left is SHA-256. Leaving the messages out was rejected, since a drop in flight could then hide a false claim.

The runs above had both changes. Their median statement had 30 KB, because ledgers make their cuts at about the same moment. The largest had 470 KB, which is a whole second's messages:
a collateral ledger's state was from the cut before the venue's. A reader now uses the later state in its place, whenever that too precedes the venue's.
At a fifth of the size, where a second's messages are 90 KB, the largest of 85 statements then had 44 KB.
