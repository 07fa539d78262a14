# The worst legal activity

An independent check of `docs/limits.md`, which promises that a block's work is bounded, that classes share the thread by weight and
none gets nothing, that senders pay for the work that they cause, and that a cancel or a quiet trader's order gets through any flood.

`crates/checks/sim/tests/overload` runs the real replicas and rules, with a step taking 10 µs, which is a slow machine's. Every block is
run again to count its steps. A quiet trader's order, its cancel and a price are timed throughout. Times below are simulated.

## Faults found

| Activity | Before | Cause | Now |
| --- | --- | --- | --- |
| Single orders that each sweep 1,000 makers | Everything waited 583 ms | A command was priced at 25 µs at most, so 32 blocks piled up | Matching is priced apart, and nothing is cut behind an overdue block. One wait of 344 ms for a flood twice as fast, then under 50 |
| Reduce-only orders that each meet ten makers | They took 91% of the thread, and orders 8% | The signer paid for matching, but its class did not | 51% and 48% |
| Batches under fresh keys, on a shared connection | A cancel waited 2.4 s, and longer each time | Newcomers went first, and left debts faster than the round paid them | Only a command of one step goes first. 14 ms |
| Batches on 200 connections | A quiet order waited 265 ms | The same | 25 ms |
| 10,000 payments of a cent from one lien, then extensions of it | 4.3 ms of real time for each extension, counted as one step | An extension moves every unconfirmed seizure | An owner can ask for 16 at a time |

Floods of the largest batches, of refused and of expired commands, cancelling 100,000 orders, 10,000 claims that lapse together, and a retired
ledger kept to their bounds from the start. So did a crash with 2,000 breaches, deleveraging, 20,000 stops, settlement, a backlog of
20,000 proofs and two floods at once. Its first block took 58 ms, which is the rules' allowance for bankruptcies.
An account in all 1,024 markets made an order, cancel, release, payout or payment take at most 2.3 µs of real time.

Nine deliberate breaks each failed at least one test, and each test failed under at least one: larger blocks, a later stop behind an overdue
block, no price for matching, a lower weight for cancels or for background work, newcomers of any length, expired commands among the
cancels, no bound on a block's makers, and an overdrawn allowance.

## What remains

- The leader learns what orders cost only by executing them. A sudden turn to sweeps makes everything wait for about fifteen long blocks,
  and can be repeated once the leader has forgotten it, for the price of resting the orders again.
- A command of several steps still waits a turn for each signer ahead of it on its connection, and keys cost nothing.
- The simulator gives time only to counted steps, so it cannot find uncounted work. Keepers, fee tiers and exports were only read for that.
  It also publishes a block's results before the block's time has passed, so a wait is short by about one block.
- Collateral ledgers' blocks were not flooded.

## Tests that had been loosened

- The governor's model allowed a slow quorum a wait of 1.2 s, at 65% of its speed. The window's tests replaced that with a bound from the round trip,
  the queue and the block, at 90%, which is strict. But far and silent followers were tried only under full pressure, where no follower outside the quorum
  counts. They are now tried without it too.
- The summaries test forgave any second refusal. It now does so only if the start has moved, and requires the block before the start to be gone.
