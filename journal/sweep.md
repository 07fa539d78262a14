# The sweep, prices in doubt and write-downs

## The problem

Version 1 closed a bankrupt account at its bankruptcy price, but let each counterparty give up no more than its gain since entry.
The fund paid the rest, outside its cap. Three accounts that rolled a long at 120, before a fall to 100, took 113% of a fund whose
cap was 10%. In the same way, one second of a price in the wrong unit had collateral seized and paid out, and a deficit was
cut from whoever was paid next, newcomers included. Each was reproduced on a running cluster.

## Closing at the anchors

A counterparty now gives up part of the gain of this move, whatever its entry price, so there is no rest for the fund to pay. The same
ring costs the fund 0.7%, all of it inside the cap.

The rule is "close whoever runs out first, judge the others again, repeat". Taken literally that is a search of all bankrupt accounts
for each one closed. But all anchors travel one straight line, so the point where an account runs out stays the same until the account
itself changes. The accounts wait in an ordered set, and the review that follows every fill or top-up moves one if need be.

Unhedged holders pay first. Asking every holder again for each bankrupt account would be quadratic when most are hedged, so each side of
a market keeps a cursor past those who have nothing more to give in this move.

| Bankrupt at once, one position each | Blocks | Processor time | The price's block | The longest other block |
| --- | --- | --- | --- | --- |
| 23,508 | 22 | 0.13 s | 47 ms | 11 ms |
| 180,000 | 203 | 1.16 s | 46 ms | 36 ms |

These are single runs of the venue alone, in the test profile, on a busy host, against one counterparty. Accounts with many positions, and
markets with many holders to rank, cost more. The first row's search fits in the price's block, and the second's does not.

## When the search may span blocks

The cache that says whom to skip is in no snapshot, so the decision cannot depend on it. The size of the move alone was no good either:
the `cascade` drill drops one market with 21,000 holders by 18% in one step, bankrupts nobody, and must not pause. So the test is how many
accounts hold what has jumped. Up to 65,536 are searched at once.

## Choices that are simpler than the first design

- A pause lasts to the end of the block that finishes the work. Otherwise that block would have to move the marks a second time, or fill
  orders at marks that had stood still. It costs one block, which is cut at once.
- The sweep only closes. Seizing and cancelling are left to liquidation's queues, which already take turns.
- Operators do not state a price when they confirm one. They vouch for a step, and the reporters' next median is accepted. Signing takes
  minutes, in which the price moves, and a typo sets no mark.
- A write-down's record is a map of those who gave, so a repayment visits only them.

## Funding

The index was in micro-dollars for one lot, so a lot worth less than eight cents paid nothing at the usual rate. Twelve more decimals
for a lot would have converted old states exactly, but overflows at the largest lot and price, so the index is for one contract. A payment
covers at most 8 hours, because a larger negative one could take an anchor below zero.

## Sweeps in a deep crash

A seizure turns collateral into as much cash as it counted for in solvency. So it changes neither whom a sweep closes nor where, and from version 4 it need not wait.
A bankrupt account pays all that it has, which is what it owes once it is closed. Three cases needed care, and each has a test:

| Case | What would go wrong | Rule |
| --- | --- | --- |
| Units locked during a doubt | They fetch more than they count for, and would pay a debt that the sweep is about to cut | The account waits |
| A lock during the pause, of an asset that has fallen since | It would pay at a price that everyone knows is out of date | The account waits |
| A short that hedges its own collateral | Once that is seized, the short looks unhedged and is deleveraged first | The move's loss on the seized units is remembered |

Two more changes shorten the pause. Ranking sixteen holders for each position was about half of a sweep's profile, so its first round now ranks each sixteen once.
A paused block also kept a share for liquidations that could not run, so a sweep used only 52% of the allowance.

In these drills 100,000 traders hold 15 positions each, and all markets fall 32% in 4 s. Each is one run on a heavily loaded host, and the second is of the test profile.

| | Slowest seizure | Orders served in 30 s |
| --- | --- | --- |
| Seizures go on | 4.3 s | 85% |
| And both changes | 3.9 s | 92% |

**What binds.** About 40,000 accounts go bankrupt, which takes 800,000 trades on one thread. The prices held during one sweep still land as one jump and begin a second,
so a breach that they cause is found only when the first ends. The drill times it from the last report, and leaves that wait out.
Letting marks move during a sweep was not built: each move would repeat the search and every seizure, and lengthen the pause. [Forced closes by account and by market](losses-by-market.md) has the later work.
