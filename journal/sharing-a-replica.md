# Sharing a replica between senders

## The problem

A crash brings the most orders just when proofs and prices matter most, and some senders are hostile. One
connection may be a single trader or a gateway with thousands, and before its signature is checked a command's
signer is only a claim. The options here were weighed by argument and by tests on simulated time
(`crates/runtime/replica/tests/replica/overload.rs`), not by timing each.

| Option | Why not |
| --- | --- |
| A rate limit for each signer | It refuses a market maker on a quiet day, and anyone can spend a victim's allowance by naming its key. |
| A fixed queue for each connection | Small enough for thousands of connections is too small for a gateway. |
| One queue, refusing when full | The flooder refills it first, so the quiet sender is the one refused. |
| Dynamic thresholds and turns, by connection and then by signer | Chosen. A sender may hold a multiple of what is still free, so there is nothing to tune. A false signer only costs its own connection. |

The same rule bounds unread answers, feeds and streams.

## Details that turned out to matter

- **One bad signature spoils a batch**, and the whole batch is then checked one by one. So a connection that has
  sent one is checked apart from the rest for a second. This is why gateways check before they forward.
- **Queries cannot be weighed by kind.** The first version called an account query cheap, but an account may hold
  hundreds of thousands of claims. Batches now end by the clock.
- **A key handover must not overtake.** Seizures go ahead of releases, and a handover travels as urgent. Releases
  that were checked under the old keys would have reached the log after those keys were retired. They now move
  ahead of it.
- **Resuming 180,000 feeds** by searching the recent blocks for each would take minutes. Feeds that resume together
  share one pass.
- **Records are off the voting path, but not off the execution path.** Execution waits once 32 MiB of blocks are
  unrecorded. On separate machines, a leader whose disk was held to 20 operations a second stopped the venue for
  seconds while four healthy peers watched. A leader in that state now hands over.

## What is left

Turns are by connection, so someone with thousands of busy connections gets thousands of turns. `docs/limits.md`
says to keep the public on gateways.
