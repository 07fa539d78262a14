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

During a full-size `cascade`, all 42 short statements and 7 full ones verified. That machine was overloaded, and served 14% of the orders. A short one took 0.1 to 0.8 s to make, and a full one 4 to 6 s.
A full one had 97 MB and 397,000 claims, and verified in 0.9 s on one thread. Its surplus was within $1.21 of the venue's own figure, which is about half a millionth for each position.
Python took 18 s to reach the same sums. One account's proof had 10 KB, and verified in about 1 ms. Its statement misses the goal of 5 ms at the peak of the crash: it carries all 19,000 messages
in flight, in 870 KB, and took 17 to 21 ms. A lane is one tree for all owners, so no message can be left out. Those Rust times are without link-time optimisation.
The effect on a lock's latency was not measured, for want of a quiet machine.
