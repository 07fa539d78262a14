# Taking turns once, before the check

**Problem.** Overload [lowered capacity](the-leaders-thread.md). The leader checked up to 250 ms of orders ahead, and they then took turns again, which dealt each attested batch over dozens of blocks.
Followers checked those trades themselves, on a machine that was already full. Proofs waited too: the governor cut nothing while a block was overdue, and the leader's thread
admitted, sorted and shed thousands of commands in one step.

## The changes

| Change | Its own figure |
| --- | --- |
| A proof calls for a block while execution is overdue. Admitting, sorting and shedding go in pieces of 256 or 512 | In `cascade`, the slowest 1% of locks waited 7 ms for their proof's block, against 34. Admission has been reworked since |
| Short commands are checked only a block and a check's time ahead, and then keep their order. Turns end once a queue would drain soon, and not only when it is empty | For 16,000 queued trades of skewed signers, simulated replicas made 2.1 to 2.3 checks each, against 5.4 |
| The first two commands of each kind in a batch pass the checked queue, if they are accounts' | Beside a flood of short commands, a quiet account waited 27 to 44 simulated ms, against 34 to 51. With two rounds of turns it was 24 to 35 |
| Matching is estimated for each command, and not for each step | Beside 80 sweepers, a quiet trader's longest simulated wait fell from 127 ms to within its limit of 100 |
| A signer's first close is shed after 1 s. In lasting overload, a cancel takes 30 ms off the time of its signer's earlier orders | Not timed |

Commands of over 12 steps still take turns twice, since checks and turns are a small part of their cost.

## At full size

These are single runs of the first 51 s of `cascade`, on 32 threads without IFMA. The last two columns are for seconds 32 to 44.

| | Served, % | Lock p50; p99, ms | Order p99, ms | Slowest locks: block; feed, ms | Execution busy, % | Rechecks by a follower, for each command |
| --- | --- | --- | --- | --- | --- | --- |
| Before (`67a2f299`), under a profiler | 80.7 | 39; 119 | 1,028 | 34; 61 | 66 | 0.27 |
| `c836ffa0` | 83.3 | 35; 122 | 1,008 | 7; 64 | 70 | 0.32 |

**Neither a lock's p99 nor the rechecks fell.** The lock's other stages grew, on a host that took away 23 processor seconds against 9. A check took 23 ms on average and 72 at p99, and traders had only a part of the thread.
So the checked queue still outlasted 60 ms, and took turns. It is now also held to what blocks have really been taking, and may last two checks longer.

Later runs also have other speed work, so they do not show these changes' own gain. Each row is one run.

| | Served, % | Lock p50; p99, ms | Slowest locks: block; feed, ms | Rechecks |
| --- | --- | --- | --- | --- |
| Without these changes, on a quiet host | 87.0 | 26; 102 | 11; 52 | |
| With those up to `d2695ce8`, and newer rules | 85.7 | 28; 92 | 4; 43 | |
| The same, with no helper threads in execution | 90.7 | 19; 78 | 6; 47 | 0.19 |
| With all of them (`dacefc2f`), on a busier host | 86.8 | p99 of 91 | | 0.09 |

So an order in overload is checked about 2.4 times, against 3.1, but **no gain in orders served could be shown.** Without helpers, the leader's executing thread ran for 75% of the late crash and waited for a processor for 14%.
Blocks took 74%, so it was idle for only 11%. On the busier host, a queue of 20 ms with no wait for lagging followers served 88.4%, and took a lock's p99 to 170 ms.

## What lost

| Option | Why |
| --- | --- |
| The short look-ahead for long commands too (`213e7255`) | On a full uplink a quiet trader waited for a block twice, once to be checked. That was up to 380 ms, against 275 |
| The greater of the two estimates of matching | After single orders had swept the book, a batch of 20 was priced at 100 ms, and the thread idled |
| No room for orders in a block that is cut while another is overdue (`37c83a9c`) | A leader whose every job took 40 ms ran only 68 batches in a second |
| Ending admission whenever a proof waits | On two crowded cores, 2 to 3 MB stood unread in the leader's sockets, probably for this reason. Proofs are now served between its pieces |

## Left

- Late in the crash, blocks wait up to 144 ms for a follower's execution. That is most of a lock's p99.
- A step of background work takes 0.9 to 3.1 µs, and is cheapest just before the next price. Pricing it by its recent peak might bound the overruns, and was not tried.
- An order may wait 1 s before overload counts as lasting, so any crash that outruns execution has that p99.
- In one run of `flood`, `cancel_p99` was 136 ms, against a limit of 100.
