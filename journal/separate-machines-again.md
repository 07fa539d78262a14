# `cascade` and `worst-day` on separate machines, after the speed work

## The question

On [separate machines](losing-a-zone.md), `cascade` missed its 99% and `worst-day` passed only at a scale of 0.3, partly because a busy leader got no helper threads.
The blocks, the rule for helpers and the engine have changed since. One machine cannot leave each venue replica eight threads, so only more machines can answer these:

1. Does `cascade` now pass there, and how does it compare with `8ab3d3f` on the same hosts?
2. What does `worst-day` serve, and what is the largest scale that passes?

## How it was measured

The program was a release build of `3fd787bc`, so it lacks later changes to the gaps between blocks and to the drill. `8ab3d3f` ran with its own drill. Each run began with new ledgers, and had no gateways or faults.

The 25 machines were shared virtual ones, 2 ms apart, whose traffic goes through tunnels that use their cores. The venue's replicas had 8 threads each, without IFMA, and the collateral ledgers' had 4, 3 and 2.
Three senders and the conductor had 8 each, and three relays shared a machine of 4. Earlier runs had IFMA and busier hosts, so only the runs below can be compared with each other.

## The runs

Every audit was clean. Runs are numbered in order, and times are p99 but for the slowest seizure.

| Run | `cascade` on | Served, % | Lock to margin, ms | Order, ms | Cancel, ms | Slowest seizure, s | Missed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `3fd787bc` | 100 | 55 | 70 | 62 | 0.9 | Nothing |
| 5 | `3fd787bc` | 100 | 120 | 87 | 78 | 1.2 | Nothing |
| 8 | `3fd787bc` | 100 | 41 | 114 | 80 | 0.9 | Nothing |
| 2 | `8ab3d3f` | 75.7 | 204 | 25,297 | 18,088 | 2.1 | `served_min` |
| 6 | `8ab3d3f` | 96.1 | 179 | 12,190 | 6,783 | 3.2 | `served_min` |
| 9 | `8ab3d3f` | 99.3 | 250 | 6,193 | 3,326 | 2.9 | Nothing |

**`cascade` passed three times of three, and missed its goal of 40 ms each time.** In the worst run, the slowest locks spent 201 ms at their own ledger.
During the liquidations the leader had 1.5 to 1.7 threads for a block, against 1.0 to 1.1 in the earlier runs, and its followers had 3.2 to 4.8.

| Run | Scale of `worst-day` | Served, % | Lock to margin, ms | Order, ms | Cancel, ms | Slowest seizure, s | Missed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | 0.35 | 100 | 39 | 49 | 46 | 0.8 | Nothing |
| 4 | 0.4 | 100 | 48 | 136 | 120 | 1.0 | `cancel_p99` |
| 3 | 0.5 | 96.1 | 55 | 1,008 | 770 | 1.2 | `order_p99`, `cancel_p99`, `served_min` |
| 7 | 1 | 50.3 | **32,244** | 203 | 206 | 1.4 | Those three, `lock_to_credit_p99` and `traffic` |
| 11 | 1 | 47.3 | **10,420** | 196 | 220 | 1.3 | The same |

**The largest scale that passed is 0.35,** once, which is 175,000 orders a second. **`worst-day` as written is missed.** In run 7 the venue served about 300,000 orders a second before the liquidations, and 100,000 during them.
Its leader had 2.9 threads for a block, and executed for 81% of each second.

## Feeds fall far behind at full scale

In both full runs the slowest locks waited for their feeds, though proofs took under 90 ms and the median lock under 60 ms. `235ef067` had a p99 of 75 ms, on other hosts and while serving a third of the orders.

In run 7 the followers' open feeds fell from 2.4 million to about 1.1 million during the crash, and kept moving between them. The hosts took almost nothing away then, whereas in run 11 one follower lost 3.2 threads.
One follower executed for 90% of each second in run 7, and two did in run 11. The guess is that clients leave such a follower, and that their snapshots then make the others late too. It was not traced, and is not fixed.

The run through gateways with a lost zone was not repeated.
