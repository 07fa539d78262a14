# Signed answers

**The problem.** A client checked a gateway's answer only where a lie would cause a second payment. A proxy could call a dropped transfer, cancel or
dead-man's switch done, call an agent's approval refused, hide a balance, and show a new keeper process the state from before its last top-up.
Each check had its own list or mode: commands that are harmless twice, proofs laid over three kinds of read, and a weaker read for dark links.

**The rule now.** A client returns only what a replica has signed for that command or that nonce. [docs/signing.md](../docs/signing.md#checking-an-answer) has the bytes.

## Options

Only the chosen ones were built. The others were rejected by reasoning, or by the figures below.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Results | The `outcome` call for every command: a second round trip, a linearizable read and 10 µs of signing each, or five cores at 500,000 a second | One root for each block, over only the receipts whose senders asked |
| What is signed | Borsh alone, which needs a decoder for every view in Python and TypeScript. Canonical JSON, which needs an encoder in each | The bytes that the client parses, in the encoding that it asks for. A query is signed as it was sent |
| Paths on the stream | Whole paths: 423 more bytes a receipt in a block of 1,000, or twice the order itself. Hashes of 16 bytes: a gateway can add leaves of its own, so collisions matter | Leaves sorted by connection, each leaving out what it shares with the one before: 74 more bytes, whatever the block's size |
| Shared reads | One read for each nonce, so that a crowd makes a follower build one long list many times. Cached signed answers, which can be replayed | The gateway sends the root over its waiting callers' nonces, and gives each its path |
| Reads by proof | They wait up to a second, cover no orders, need a live link, and can be replayed within their age | Kept for statements of backing only |
| Whose signature | Any identity in the file: one stolen, replaced machine could lie for ever, and five replacements lock a client out. Operators' mandates alone: a gateway can withhold the latest | Three replicas name the five for the client's nonce, every 5 minutes. Mandates show who those three may be |
| Refusals that reach no block | Signing them. That adds work where a leader is shedding it, and proves nothing about a copy that the gateway kept | They are not believed. Revocation and `outcome` settle them, as before |

## Cost

From the `answers` benchmark, built with the test profile (this project's crates at `opt-level = 1`), on a shared AMD EPYC with SHA extensions at a load of about 50.
Times are the thread's processor microseconds: the median of five rounds, and the worst in brackets. A release build was not timed, and neither was `cascade` through gateways.

| Block | Encoding | Leader, unsigned | Leader, signed | Client's check | Bytes, unsigned | On the stream | With the whole path |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 order | Borsh | 0.17 | 10.8 (12.0) | 27 (43) | 64 | 170 | 167 |
| 160 orders, each | Borsh | 0.15 | 1.09 (1.15) | 2.5 (2.5) | 64 | 138 | 423 |
| 1,000 orders, each | Borsh | 0.15 | 0.95 (1.15) | 2.9 (2.9) | 64 | 138 | 487 |
| 1,000 orders, each | JSON | | 2.11 (2.28) | 3.0 (3.0) | | 223 | 572 |
| One batch of 2,000 | Borsh | 61 | 87 (109) | 99 (105) | 82,023 | 82,129 | 82,126 |
| One batch of 2,000 | JSON | | 935 (1,015) | 133 (144) | | 146,182 | 146,179 |

| Read | Encoding | Follower, unsigned | Follower, signed | Client's check | Bytes, unsigned | Signed |
| --- | --- | --- | --- | --- | --- | --- |
| Margin | Borsh | 0.5 | 18 (19) | 27 (32) | 146 | 250 |
| Margin | JSON | | 12 (14) | 30 (31) | | 273 |
| Book of 2,000 levels | Borsh | 12 | 46 (47) | 58 (71) | 32,042 | 32,146 |
| Book of 2,000 levels | JSON | | 495 (563) | 85 (93) | | 60,195 |

So a block costs one signature of about 10 µs, and each receipt 0.8 µs more than before: two hashes, with their allocations. That is 6% of a core at 80,000 orders a second
and 40% at 500,000, if every order comes through a gateway that is not trusted. It is spent where receipts are written, and not where blocks are cut or executed.
JSON moves the rendering from the gateway to the replica. Clients of the replicas have pinned keys, ask for nothing and pay nothing.

## What went wrong on the way

Signing each read was not enough for the keeper. A gateway can still withhold one, and a ledger whose list of locks in flight was missing counted as having none.
A ledger now counts as read only if all three of its reads succeed.

## Limits

- Feeds and the history are not signed. Signing each event would not show that none was left out.
- A replaced replica is believed for up to 5 minutes. Three retired replicas or operators can mislead a client whose file still lists them.
- A new client needs three running replicas, even for a `committed` read.
