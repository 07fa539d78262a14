# Finding breaches

## The problem

Bankrupt accounts must be closed before any order fills in their markets, so a block that moves prices has to know every
breach before it runs its orders. There are 2.4 million positions, prices move five to ten times a second, and an order
should be answered in 10 ms.

## Scanning against rechecking by slack

Both were built. `cargo bench -p tidewater-venue` runs the venue alone at full size, with one trader sending a third of the
orders. Figures are the thread's processor time for a block that moves prices, as median (worst), from one run of the scan
and two of slack. The 32-core Xeon had a load of 100 or more, which slows memory even in processor time.

| Phase | Scan every account (`c80b29d`) | Recheck by slack (`bb671e5`) |
| --- | --- | --- |
| Steady, 40,000 orders/s | 95 (113) ms | 0.8 (1.5) and 1.3 (2.3) ms |
| First half of a 12% slide, 80,000 orders/s | 110 (177) ms | 2.3 (5.9) and 2.9 (12) ms |
| 20,000 breaches in a second | 111 (121) ms | 5.5 (17) and 7.6 (25) ms |
| Second half of the slide, 309,000 breaches | 124 (190) ms | 21 (59) and 24 (41) ms |

Both gave the same counts of trades and breaches in every phase. Slack stays.

It is one odometer of relative price moves and one alarm for each account. A market that jumps by itself is charged to its
holders alone, or one thin market would have everyone rechecked. Two finer schemes were thought through and not built: a
trip price for each position (2.4 million index entries, all of an account's rewritten by a fill), and reference prices
for each cohort of accounts (work on each move that grows with the number of cohorts).

Which accounts a block looks at never depends on the alarms, which only say whom it may skip. That makes them a pure cache:
they are in no snapshot, and a test runs every history beside a twin that scans everything. The price is that a gap which
uses up everyone's slack, or the first block after a restore, costs one whole scan.

## What went wrong

- **Accounts that wait for the book.** Above two thirds of maintenance margin an account waits for liquidity. The first
  version (`2e93b93`) reviewed all of those on every price. With a thin book the second half of the slide then had price
  blocks of 138 ms at the median (wall time, same load). Now an account in breach is watched only for bankruptcy and is
  otherwise revisited in turn, and when over 1,000 are in breach none waits.
- **A cache that was not pure.** The twins test found that a debtor with no claims or positions had its held orders
  cancelled only by a replica that had just been restored. That would have split the replicas.

## Only bankruptcies at once

The last row above held up every order and lock behind it, five times a second. But only a bankruptcy has to be known before
orders fill: an account in breach is refused new risk whether or not it has been found. So each account has two alarms, and breaches
are found by a round that covers a sixteenth of the accounts in a block, or stops at the 512th breach. Two runs of each, side by side:

| Price blocks, median (worst) | All at once (`4caafeb`) | A round (`9f1f23f`) |
| --- | --- | --- |
| First half of the slide | 2.9 (5.1) and 2.3 (4.5) ms | 1.4 (2.2) and 1.2 (2.2) ms |
| 20,000 breaches in a second | 6.4 (21) and 7.3 (24) ms | 1.4 (2.1) and 1.7 (2.2) ms |
| Second half of the slide | 26 (47) and 25 (50) ms | 7.0 (9.7) and 6.2 (15) ms |
| p99 of all blocks in that half | 7.3 and 6.3 ms | 8.4 and 7.9 ms |

The work is spread and not saved, and a seizure may start a round later.

## Still short

The second half of the slide misses the aim of 2 or 3 ms, and fills the thread. Liquidation stops as soon as a breach is cured, so in a
steady slide accounts sit just above the line, where they have no slack and breach again and again. Closing a little more than is needed
would thin that crowd, at the trader's expense; it has not been tried.
