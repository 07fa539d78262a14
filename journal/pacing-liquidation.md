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

**That change is withdrawn,** until one failure is fixed. It changes the history of seed 16 of `money_is_conserved_and_events_rebuild_every_account`, and an account's credit is then $3.88 below what the test's model rebuilds.
The credit is right, and the cause has nothing to do with the wait. The account had added units of an asset whose price in force was 0.503896. An accepted price of 0.501925 had yet to come into force, so the doubt stayed `old`.
The next report, 0.500851, was held back as suspect. Added units count at the reported price, as documented, which took off exactly that $3.879415. But a doubt that is `old` names no price, so no event announced it.
Next, have an event give that price, follow it in the model and the audit, and restore the shorter wait.

Pacing has not been timed on a cluster, so its effect on an order's p99 and on the slowest seizure is not known. By arithmetic, a burst of 60 ms beside orders that fill 30% of the thread now takes about 85.
