# An hour's soak at full size

## The question

No soak has run at full size since records moved to observers, and rows began to be saved as differences. It needs all 32 threads of a machine for over an hour, so it gets a machine to itself.

1. Is the audit clean after an hour of the brief's load, with a random fault about every half minute?
2. Do each role's memory and the voters' disks stay level?

**Neither is answered for a whole hour at full load.** Both runs had a shared virtual machine of 32 threads.

## Half an hour

`68657bcd` ran `scripts/soak --seed 71 --minutes 30`. It passed with a clean audit, and served 99.79% of orders. The p99s were 29 ms for an order, 36 for a proof and 1,376 for a lock, faults included.

| The largest, MB | Memory at first | At the end | Disk at first | At the end |
| --- | --- | --- | --- | --- |
| Venue replica | 1,438, and 1,596 five minutes later | 1,696 | 523 | About 650 |
| Collateral replica | 500 | 511 | 242 | 310 |
| Venue observer | 1,644 | 1,893 | | |

## The senders that never recovered

`e7f807cb` ran seed 72 for an hour, but was stopped at minute 46, so its audit gave no verdict. From minute 15 the host took about 17 of the threads for a quarter of an hour.
When it gave them back, the ledgers were healthy and locks took 35 ms. But four of the drill's six senders stayed at a full core each and sent nothing, so the load was a third of the brief's from then on.

| The largest, MB, in minutes | 9 to 14 | 19 to 24 | 29 to 34 | 39 to 46 |
| --- | --- | --- | --- | --- |
| Venue replica: memory; disk | 1,681; 572 | 1,689; 479 | 1,691; 481 | 1,680; 450 |
| Collateral replica: memory; disk | 541; 305 | 543; 306 | 543; 289 | 543; 264 |
| Venue observer's memory | 1,854 | 2,107 | 2,410 | 2,410 |
| Feed server's memory | 1,364 | 1,365 | 1,363 | 1,363 |

All six samples of the senders' stacks were in the Rust client's `InOrder`, where commands wait for the ledger's names. Each expired command took the lock, began a wait and left, and leaving walked the whole line.
So the line took quadratic time to drain, and grew faster than that. Sleeping waiters are now kept apart from the line, and the order of waking is the same. The fix has a unit test, and no overload has been repeated with it.

By reading, a second cause remains. If the client has no names, the first in line reads them itself, and the read ends when that command expires. After a long outage the first in line is always about to expire.
The read should outlive its caller, as a renewal does.

## With that fix

`c4405dfa` ran seed 73 for 33 minutes, while the host took 6.5 threads on average. Its audit was clean, and no sender was stuck at minute 27. **It failed,** since it served 86.3% of orders where 90 are needed.
From minute 8 to the end, the largest venue replica grew from 1,724 to 1,921 MB, and its disk stayed between 544 and 622. The largest collateral replica grew from 539 to 562 MB.
