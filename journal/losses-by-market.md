# Forced closes by account and by market

## The problem

Liquidation, deleveraging and the sweep took one account at a time, and each step could touch any market. None of that could use a second thread.
And in a deep crash one sweep followed another, which once paused every fill for 40 s.

## How it was measured

`cargo bench -p tidewater-venue -- falls` drops markets and collateral by 35% at the brief's size, under the crash's traffic. Its clock follows the blocks' real time.
Every run was on a shared EPYC with 32 threads and a load of 20 to 230, without LTO, where the same build varied by a factor of two.
So rules were compared with a fixed clock and a fixed allowance, which gives the same result each time. That took a temporary patch.

## Why one sweep followed another

A slide of 35% in 40 s bankrupts nobody while liquidation keeps up. Once it fell behind, it got slower, for four reasons.

1. **An account that had waited for its turn owed more again,** so the turn went on a seizure, and the account went to the back. In one test 235 turns closed 15 positions. A turn now seizes and then closes.
2. **The whole queue was seized again at every price.** An account that is queued for a close now pays at its turn, or a second after it last did.
3. **A turn closed one position,** however many the account needed. In a crowd it now closes up to 16, so a longer queue costs less for each close.
4. **The leader gave all background work a quarter of a full thread,** even in a pause, when most of the orders that took the rest were refused.
   It now gets three quarters in a pause, or once liquidation has been in arrears for a second.

The first bankruptcies then paused the venue, the pause held liquidation up, and the held prices landed as a jump.

These are at scale 0.3, with a fall in 40 s and a block every 2 ms. All rows have the rounds that are described below.

| Steps a block | Changes | Paused, s | Sweeps that paused | Bankruptcies |
| --- | --- | --- | --- | --- |
| 210 | None | 0 | 0 | 758 |
| | 1, 2 and 3 | 0 | 0 | 0 |
| 170 | None | 5.0 | 51 | 20,778 |
| | 1 alone | 0.02 | 3 | 7,872 |
| | 2 alone | 0.82 | 23 | 7,643 |
| | 3 alone | 4.6 | 49 | 19,655 |
| | 1 and 3 | 0 | 0 | 3,746 |
| | 1, 2 and 3 | 0 | 0 | 662 |
| 130 | None | 9.1 | 43 | 22,777 |
| | 1, 2 and 3 | 0.07 | 5 | 5,909 |
| 100 | None | 14.5 | 42 | 25,653 |
| | 1, 2 and 3 | 11.1 | 50 | 23,440 |
| | And three times the steps in a pause, as a model of 4 | 1.4 | 32 | 12,895 |

Those runs had no limit of a second on the wait in 2. It was added so that no seizure depends on how fast closes go, and it gives back most of that change's gain in deep overload.

| Steps a block | A queued account's debt waits | Paused, s | Bankruptcies | Longest wait for a seizure, s |
| --- | --- | --- | --- | --- |
| 170 | Not at all | 0 | 3,453 | 1.6 |
| | **For up to a second: kept** | 0 | 1,032 | 1.2 |
| | For its turn (`d993187b`) | 0 | 555 | 1.7 |
| 130 | Not at all | 5.6 | 20,045 | 2.3 |
| | **For up to a second** | 5.3 | 19,397 | 2.5 |
| | For its turn | 0.09 | 6,046 | 2.6 |

I first guessed that the third mattered most. In one full-size `cascade` on a host that could not keep up, the fourth left the share of orders served as it was, and cut the slowest seizure from 8 s to 1.7.
I had blamed it for that run's shed orders, and built a trigger that waits until most of a crowd is deep in breach (`40610043`). That was dropped unmeasured, since a mild slide would not set it off and seizures would be late again.

## Rounds

Forced closes run in rounds of their own, before traders' orders: accounts plan, markets close, and accounts settle. An account has no open order in its round, or has the round to itself.
So a forced close cannot overlap a voluntary one, and needs no share of its account's solvency. One that is beaten to a bid plans again in the same block. Fees are worked out at each fill, with the rebate's cap.

**The fund's caps need no shares.** Its room is handed out before the markets run, in the order of the closes. That is a subtraction for each, and exact.

**A holder's gain is claimed, and then checked.** In a sweep a holder first gives only what the move gave its whole account. Each market asks as if it were alone, a short serial pass cuts back what is asked twice,
and the rest waits for the next round. The first market always gets what it asked, so every round makes progress.

**Bankrupt accounts share a round if they run out within 0.1% of price.** The anchors stop for the first. The others close their winning positions there, and their losing ones as far on as leaves them nothing.
Every counterparty then does at least as well as at the anchors, where all are solvent, so no order of fills can leave a debt. An account whose positions all lose closes exactly where it did before.
A hedged one moves at most 0.1% of its winning legs' value from one counterparty to another.

These were only reasoned about.

| Option | Why not |
| --- | --- |
| Each account of a round closes all its legs at its own point | A hedged counterparty can lose its winning leg early and its losing leg late, and end in debt with nothing to close |
| All close at the first one's point | The others keep some solvency at their counterparties' cost |
| A holder's gain is shared among its markets | A share that one market leaves is wasted, so hedges break sooner. Parts of positions also make more trades |
| Forced orders match in the traders' round | The owner's own closes must then be limited, and whoever meets no bid waits for a block |
| Holders trade with a clearing account, and the bankrupt settle after the pause | It would take about four trades in five out of the pause. But every rule, view and check would have to know of positions that are sold and still held |
| Fills go on during a sweep | A winner could pass its position at the mark to a newcomer, who would then be deleveraged at the anchor |

## What it changes for money

| | Before | After |
| --- | --- | --- |
| `cascade`: closed on the book, taken over and deleveraged, $ millions | 192, 48, 656 | 169, 48, 664 |
| Its seizures, and the fund at the end | 347,664; $95.4 million | 340,798; $94.8 million |
| `worst-day` at 0.3: the same three | 481, 81, 748 | 471, 80, 774 |
| Seizures in its crash, and the fund | 371,672; $159.9 million | 385,793; $160.3 million |
| The money search, 600 histories of five kinds: seizures | 47,009 | 47,046 |
| Bankruptcies, takeovers and write-downs | 10,494; 16,593; 1,414 | 10,443; 16,712; 1,402 |
| The fund's mean result in 100 grinds, plunges, dips and false reports, $ | −17,191; −5,533; 46,740; 52,023 | −17,235; −5,232; 47,044; 52,003 |

The worst history of each of those four was the same to the dollar. The benchmark's prices take another path whenever the rules change, which accounts for differences of a few percent. The search was run before changes 1 and 2 above.

## What still binds

A fall of 35% within seconds bankrupts over half of the accounts, and closing them takes 1.9 million trades. These ran side by side at full size, before changes 1 and 2.

| Seconds paused | In 40 s | In 4 s | At once |
| --- | --- | --- | --- |
| Before | 0.25 | 7.9 | 5.7 |
| Rounds, one thread | 0.31 | 4.6 | 4.1 |
| Rounds, six threads allowed | 0.18 | 4.1 | 3.8 |

In 40 s the only pause is a write-down. **The quicker falls miss the goal of 2 s on this host.** It had no free cores, so the last row says little about threads.
The profile of a jump is flat: closing 43%, seizures and their results 23%, traders' orders 16% and reviews 8%. With six threads about a third of that work was still serial, in the collateral's totals, the sweep's queue and the merging of events.

A drill in which 100,000 traders' markets fall 32% in 4 s must seize every debt within 4 s. These are all its runs, at a load of 100 to 200, and each had a clean audit.

| | Slowest seizure, s |
| --- | --- |
| Before | 3.7 and 3.9 |
| Rounds and change 3 | 2.2 |
| All changes | **4.8** and 1.4 |

The run that failed had the highest load, but its cause was not traced.
