# Remembering results for safe resends

## The problem

A client that hears nothing must be able to send again without running twice. At 80,000 orders a second
the table of results holds about a million entries, is written on the execution thread, and must be frozen
for a snapshot without a pause. Only the last two options below were built, so the costs given for
the others are estimates.

| Option | Why not |
| --- | --- |
| A counter for each signer | Concurrent senders collide, and requests must be allowed in any order. |
| Hash maps bucketed by deadline, dropped whole | One lookup and no eviction work. But the deadline becomes part of a request's identity, so a client that signs the same request id again with a later deadline runs twice. |
| One map in copy-on-write shards | The first block after a snapshot touches every shard and copies the whole table: tens of milliseconds. |
| A persistent hash trie keyed by (signer, request id) | Built first (`a2af6dc`). A freeze is O(1) and nothing ever rehashes, but every step down the trie misses the cache, and after a freeze each write copies a wide node. |
| Pages of bytes that never change, with a plain hash index outside the state | Chosen. A snapshot shares the pages and never sees the index, which is rebuilt after a load. |

Measured with empty rules, so that nothing but the frame is timed: blocks of 160 commands every 2 ms of ledger
time, 20 s deadlines, two million results held. Three runs each, on a shared 32-core Xeon that was fully busy.

| | Trie | Pages |
| --- | --- | --- |
| A command | 3.6 to 4.2 µs | 1.9 to 2.1 µs |
| A command, in the 100 blocks after a freeze | 14 to 19 µs | 3.2 to 3.9 µs |
| Writing the table out | 1.9 to 3.6 s | 0.09 to 0.10 s |
| Reading it back, with its index | 3.3 to 4.1 s | 1.4 to 1.5 s |

## Details that turned out to matter

- **A stall must not erase results.** Forgetting at the deadline makes every request that was in flight
  during a stall unknowable, because the stamp jumps past all their deadlines at once. The table counts five
  steps of *running* time instead, so after any stall a resend gets a definite answer.
- **Every refusal has to stay true.** Blocks are public, so anybody can send a refused command again. Two
  refusals could have turned into successes later. `request_reused` now keeps the id taken until the refused
  command's own deadline, and `deadline_too_far` is answered before the log, so the bytes are never published.
- **A missing quorum is not remembered.** Otherwise anybody could strip a cosignature from an operator command
  and spend its request id.

## A deadline that is too far off

Such a command is not remembered, so any copy that arrives once its deadline is in range runs. It was still reported as
a refusal. Remembering it would let anyone fill the state for as long as they chose, and a "not before" time would
change what is signed. So it is no longer called a refusal: it is 425 and `resend` over HTTP, and unknown to a caller
that holds the bytes. Only `execute`, whose one copy nobody else has, may call it refused.

The Rust client had the same fault twice more. A command that had gone unanswered, and was submitted again, could come
back as `overloaded` or `unreachable`, both of which mean that nothing ran. It now says so only of a command that it
signed itself and knows that it never got through.

## One line of memory

The index was a general hash table, which reads two lines for a key and cannot be asked to fetch them ahead. Its buckets are
now one line each, fetched for a whole block at once. [Doing without the clone](tables.md) has the gain.
