# Proving messages in runs

## The problem

After a ten-minute stall, 500,000 messages wait on one link, and all five receiving replicas must check
every one. The project's starting measurements (another machine, one core) priced the options:

| Option | 500,000 messages | Proof bytes a message |
| --- | --- | --- |
| Three signatures on each message, batched | 9.8 s | 192 |
| One signed root, an inclusion path for each message | 1.3 s | 607 |
| One signed root, runs of 4,096 appended to the receiver's own subtree roots | 0.11 s | 0.14 |

Only the last was built. Its figure here, beside `ics23`, is in docs/performance.md.

## Choices within it

- **One run to a proof.** A proof could have carried both of the venue's lanes under one certificate. That
  saves three signatures when both change in one block, but it puts seizures in the same frames and socket
  buffers as releases. On a 1 Mbit/s link a seizure would wait behind whatever was already written. With one
  lane to a proof, a relay gives each lane its own connection, and a repeated certificate is recognised
  (`CheckedProof::check_after`) rather than checked twice.
- **The boundary names every perfect subtree.** RFC 6962 paths fold a ragged right edge into one hash. Naming
  each subtree costs a few more hashes, and only for runs that stop short of their checkpoint. In return the
  verifier is the append function and nothing else, and the sizes alone decide the proof's shape.
- **Each message stores the subtrees that end with it.** The first sketch had a vector for each tree level.
  Replicas clone the outbox after every block to serve relays, and that would have been twenty persistent
  vectors a lane instead of one.
- **The leader cuts a proof down before logging it.** A receiver skips the applied prefix without hashing it,
  so those bytes are unchecked. Left in, they would let a relay write anything into the log. The 1,024-message
  minimum is therefore an admission rule, and execution does not repeat it.

## A trap found while writing it

"A proof that advances nothing never enters the log" and "a ledger checks the cursors in every final
checkpoint" conflict for a restored ledger. The peer has pruned the messages that it lacks, so every proof
is a gap, is dropped at the door, and the ledger never learns that it should freeze. Admission therefore
lets a contradiction in even when it brings nothing else
(`a_contradiction_reaches_the_log_even_if_it_brings_nothing_else`).
