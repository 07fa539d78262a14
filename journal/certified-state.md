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
