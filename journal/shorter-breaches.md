# Shortening a breach

**Problem.** Liquidation was about 45% of `worst-day`'s late crash, and it does not shrink when orders are shed. The aim was to halve it. **It was missed:** it fell by about a fifth, before any gain in the matcher.

## What each change gained

Three builds ran `worst-day 0.3 ms=2` at once on one core, each counting its own processor time. That is one run each, with thin LTO, at a load of about 80.

| Late crash | Venue, µs an order | Breaches | Seizures |
| --- | --- | --- | --- |
| Before | 3.90 | 387,000 | 286,000 |
| [Seizing less](seizing-less.md#version-6) | 3.76 | 278,000 | 167,000 |
| And the changes below | 3.52 | 237,000 | 160,000 |

A build took up to 13 minutes, so the rest were built together. Their shares are samples in one profile each, of the same replay, whose blocks had about 10,000 before.

| Change | Samples before; after |
| --- | --- |
| The search bounds a sound account's slack with one multiplication and a shift for each position, and values only the rest in full (`headroom.rs`). A group's soonest alarm is worked out only when none is due | The search: 507; 372 |
| The same test ends the review of a sound account, after any trade too. Forced closes are reviewed as they settle, which saves a phase and a second valuation | Separate reviews: 481; 242 |
| A forced fill's fee needs no second solvency if all the collateral is sure | The fee: 42; 18 |
| [Steps of even cost](pacing-liquidation.md#steps-of-even-cost) | 15% fewer breaches, and 2% more closed. Probably fewer forced orders are cut short by their market's share |
| Plans are kept in separate lists, so that less is copied between phases | About 60 before. Not timed after |

## What binds

This is the late crash at full size, in ms of each second on one thread. The runs were not side by side, and orders took 930 and 900.

| Work | With fewer seizures | With all changes |
| --- | --- | --- |
| Forced closes | 443 | 399 |
| The search | 94 | 73 |
| Seizures | 57 | 54 |
| Locks and seizures' results | 55 | 53 |
| Reviews after the search | 50 | 41 |
| The calendar and the totals by owner | 36 | 33 |

- **Closes are three fifths, and mostly trades.** A forced order meets 2.5 makers. What is closed is fixed by the rules, so they get cheaper only as a trade does.
- **The search waits for memory.** Three quarters of its samples are in fetching rows of 15 lines, for about eight suspects a breach.
- **Three tenths of the work is serial** when every phase has eight shards. It is in about fifty pieces, and the largest is copying events out of shards, at a tenth of it. So four threads cannot gain much over twofold.

## Not built

| Idea | Why not |
| --- | --- |
| A copy of each account's sizes beside its alarm, so that the search reads no row | By estimate it saves 45 ms a second, for 128 bytes an account and a second thing to keep in step. It is the next step for the search |
| Alarms that go by how far prices are from an earlier block's, and not by the sum of each move | By arithmetic only a quarter fewer suspects. Most are within a few moves of the line, where both are the same |
| An index of the totals by owner that is sorted only when it is read | 0.6% of the samples, on a helper |
| Finding messages' accounts in shards | 0.4% of the samples |
