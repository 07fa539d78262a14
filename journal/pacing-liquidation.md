# Pacing liquidation

**Problem.** Each price brings a burst of liquidation, which made blocks of 4 to 8 ms, and most of what was left of an order's p99 in `cascade`. While background work was left, the governor gave it all the room
that others did not take. That is half as much again as the time that passes, so the window filled, and each order waited behind all of it. The slowest seizure also took about 900 ms, where the goal is 750.

**Rule.** Background work takes its turns by weight, as before. Once no other class waits, it fills the block only to 80% of the time since the last. So it builds no queue by itself, and its share of a full thread is unchanged.
In a pause, or once liquidation has been behind for a second, it is not paced. A block no longer gets a spare millisecond of allowance while work is known to be left. Only the leader changes, so this needs no new version.

These are from the governor's model, with endless liquidation beside light orders, over 60 seeds.

| A commit takes, ms | Thread busy, % | Longest block, ms | Longest wait for execution, ms |
| --- | --- | --- | --- |
| 0.5 | 98; now 78 to 81 | 2.1; now 1.7 | 3.1; now 0 |
| 3 | 98; now 78 to 80 | 2.3; now 1.8 | 3.1; now 0 |
| 80 | 98; now 79 to 80 | 3.1; now 2.5 | 10.1; now 0 |

The model's steps always take the same time. Real ones differ threefold within a burst, so some blocks will still overrun. No other fill than 80% was tried.

## The slowest seizure

Pacing makes a burst last longer. Most of the slowest seizure is another wait, though: a small debt could [wait half a second](seizing-less.md) for the book, and with five prices a second it was seized at the third price.
With a wait of 300 ms (`6b776153c`) it would be seized at the second. In the benchmark's `cascade 0.5 ms=2`, that made 6.6% more seizures in the crash, with no change in time, and left the fund with $47.23 million where it had 47.19.
The audit's tests and the money search passed.

That change was withdrawn at first, since it led a seeded history to a wrong answer that had nothing to do with the wait. While a collateral price was in doubt as `old`, a suspect report lowered the credit of
added units by $3.88, and no event gave that price. The event `price_held_back` now does, for marks too, and the wait is 300 ms.

The same gap hid a worse fault. Such a report raises a short's worse value, and did not end the exposures that accounts remember. A replica that had just restarted remembered none, so it could judge an order differently
from the others. Each such event now ends them. Version 5 is frozen, and still has both faults.

A debt whose close is queued still waits up to a second. With half of that, a queue of 100,000 would spend half a core on being seized again and again, by arithmetic.

Pacing has not been timed on a cluster, so its effect on an order's p99 and on the slowest seizure is not known. By arithmetic, a burst of 60 ms beside orders that fill 30% of the thread now takes about 85.

## Steps of even cost

`cascade` still had blocks of 13 ms at p99, where the governor planned 2. It learns one cost for all background steps, in about ten blocks, and the rules counted very different work as a step.
Between two prices, up to 1,000 accounts that wait for the book are reviewed and planned again, and a search passes over accounts that have slack. That taught it a cost far too low for the next burst of closes.
No long single step was found: the longest blocks were many closes at once.

These are from timers around each task of the benchmark, on one thread of a busy machine, in blocks of 2 ms. Each is the median over blocks, in µs a step.

| Work | A step was | `cascade`; `worst-day` | It is now | `cascade`; `worst-day` |
| --- | --- | --- | --- | --- |
| The search | 64 accounts | 0.8; 0.8 | 256 | 1.6; 2.6 |
| A review after it, or of an account that waits | One | 1.1; 0.9 | Four | 4.6; 3.9 |
| A seizure | One | 2.7; 2.8 | One | 3.0; 2.8 |
| Closes | A fill, and at least one for each account | 3.9; 5.1 | A fill, two orders, or four plans | 3.4; 3.9 |
| **All background work, in the cheapest 1% of blocks** | | **0.06; 0.4** | | **1.3; 2.1** |
| In the cheapest 5% | | 0.4; 1.6 | | 1.6; 2.6 |
| In the median block | | 2.1; 2.9 | | 2.7; 3.6 |

So the median block's steps were up to 35 times as dear as the cheapest blocks', and are now twice. The dear end could not be measured, since other programs took the core for 4 ms at a time.
The blocks of a real cluster have not been timed since.

Reporting to the leader only the work that was really done would not help. It would learn that little of an allowance is used, and give up to three times as much.
