# Remembering results for safe resends

## The problem

A client that hears nothing must be able to send again without running twice. At 80,000 orders a second
the table of results holds about a million entries, is written on the execution thread, and must be frozen
for a snapshot without a pause. None of the options below but the last was built, so the costs given for
them are estimates.

| Option | Why not |
| --- | --- |
| A counter for each signer | Concurrent senders collide, and requests must be allowed in any order. |
| Hash maps bucketed by deadline, dropped whole | One lookup and no eviction work. But the deadline becomes part of a request's identity, so a client that signs the same request id again with a later deadline runs twice. |
| One map in copy-on-write shards | The first block after a snapshot touches every shard and copies the whole table: tens of milliseconds. |
| A persistent hash trie keyed by (signer, request id) | Chosen. A freeze is O(1), nothing ever rehashes, and a reused id is refused. |

## Details that turned out to matter

- **A stall must not erase results.** Forgetting at the deadline makes every request that was in flight
  during a stall unknowable, because the stamp jumps past all their deadlines at once. The table counts five
  steps of *running* time instead, so after any stall a resend gets a definite answer.
- **Every refusal has to stay true.** Blocks are public, so anybody can send a refused command again. Two
  refusals could have turned into successes later. `request_reused` now keeps the id taken until the refused
  command's own deadline, and `deadline_too_far` is answered before the log, so the bytes are never published.
- **A missing quorum is not remembered.** Otherwise anybody could strip a cosignature from an operator command
  and spend its request id.
