# Running a block in phases

## The problem

[`worst-day` needs more than one thread](worst-day-traffic.md), and the serial engine (`ae177bf9`) judged both accounts at every fill. Any order could touch any account.
A prototype that ran accounts, then markets, then accounts was three times as fast on six threads. But it let two markets spend the same margin, and cancelled honest makers.

## What was built

A block runs in rounds: accounts admit, markets match while only reading accounts, and accounts settle. [Orders](../docs/orders.md#within-a-block) has the rules.
One idea removes most special cases: **what cannot be decided in parallel waits, and is then decided by the serial rule.**

| Cannot be decided in parallel | What happens |
| --- | --- |
| An instruction that depends on its account's order in flight | It waits for the next round |
| A fill that passes the serial test, but not within its market's share of the account | The market stops there, and goes on alone once accounts have settled |
| An order that needs more than its assured makers | The same |

So shares need only be safe, and not fair. Each market gets what admission kept back for its incoming orders, and an equal part of the other spare margin and of the net
unrealised result. It bears any shortfall whole. A fill that passes only by keeping the account's ratio may lose no more than the initial margin that it frees.
[The audit checks this separately](checking-the-phases.md).

Waiting is rare. These counts are from before replacing commands waited whole.

| In 10,000 blocks of a crash, at full size | Instructions | Later rounds | Instructions offered again | Markets that went on alone |
| --- | --- | --- | --- | --- |
| `cascade` | 800,000 | 62 to 128 | 65 to 155 | 0 to 2 |
| `worst-day` | 5 million | 9,800 to 13,500 | 46,000 to 86,000 | 0 to 8 |

**Orders moved into their account's row,** and books are rebuilt from them on loading. So lending an account lends its orders, and no slot or index is shared.
An order that may rest is recorded at admission, so one that only rests needs no settling. Ids come from places in the block.

## Options that were not built

| Option | Why not |
| --- | --- |
| Shares weighted by each market's margin and loss | They need a sum over all of a maker's markets in each market, and can still cancel an order that the serial rule fills |
| One table of orders, changed serially | Resting, removing and finding orders was 23% of the work, which caps six threads at 2.8 times |
| A table for each market | Cuts and trials visit every table, and the indexes by id and client id would still be shared |
| Every passive order before every taker | It changes priority between all traders. Only a command that replaces quotes needs it |

## What it costs on one thread

**The goal was no loss in `cascade`, and it is missed by about a quarter.** The host had 32 threads and a load of 100 to 300, so single runs differ by a third.
Each pair below ran at the same time. The venue was built as one unit, without LTO. The phased build is `873d98ba`, which also has the other changes to the venue of that day.

| Seconds in blocks, three runs | Serial | Phased |
| --- | --- | --- |
| `cascade` | 12.4, 12.9, 13.9 | 15.5, 15.8, 18.2 |
| `worst-day` at 0.3 | 23.2, 23.4, 23.9 | 25.0, 25.7, 26.6 |

| `makers` at 0.2, µs an instruction | Serial | Phased |
| --- | --- | --- |
| Cancel all and quote | 0.62 to 0.65 | 0.43 to 0.67 |
| Cancel each and quote | 0.42 to 0.54 | 0.43 to 0.52 |
| Move 40 quotes | 0.58 to 0.85 | 0.87 to 1.27 |
| Place and cancel the same order, 50 times a command | 0.32 to 0.46 | 1.13 to 1.84 |
| Grow one account to 99,000 orders | 0.83 to 1.14 | 0.76 to 1.11 |

An account's orders are now stored whole in each cut in which it changes, as its claims are. With one account of 99,000 orders, the executing thread spent 1.2 ms on a cut,
against 1.5 before, and the recorder 12 ms. Converting from version 3 also takes such an account whole. That was not timed.

To see through the noise, one process ran version 3 and the phased rules in turns of 200 blocks. These are ratios of their times for `cascade`'s 80 orders a block.

| Build | Ratio | Instructions executed |
| --- | --- | --- |
| Lists kept between passes (`91a96189`) | 1.35 to 1.44 | |
| Fetching ahead as a pipeline, and a linear-probing index in place of `hashbrown` | 1.37 to 1.42 | 1.28 |
| Fewer stages of fetching, written out, and the rule for replacing commands (`713d9ed8`) | 1.37 | 1.19 |
| Hashing keys as two numbers, and no second valuation for the deposit (`873d98ba`) | 1.25 to 1.27 | |

With 8 orders a block the last ratio is 1.06 to 1.10, so a round's fixed cost is small. For `worst-day` at 0.5 it is 1.10.

**I guessed that the loss was waiting for memory, and it was not.** The pipeline gained nothing over fetching in batches, and with 3,600 accounts, which fit the cache, the ratio was still 1.42.
The pipeline and the index were measured only together, and were kept because the later gains were built on them. What remains is work: a fill is worked out on a copy and
then applied, requests are built and sorted, and each phase finds the account's position and quote again. No line has over 1% of the samples.

Moving an amended order in place, and checking its margin again only after a fill, took moving quotes from 0.8 to 1.05 µs down to 0.65, in single runs. Looking for replacing commands then gave that back.
Sorting jobs, numbering trades and reviewing inside the shards were meant for threads, and were not timed alone.

## What went wrong

| Fault | Found by | Fix |
| --- | --- | --- |
| A new stop was announced before the close that it outlived, so feeds thought it void | The tests' model of feeds | Held orders take their turn at the market |
| A changed stop outlived a close earlier in its round | The audit's search | It arrives before that round's takers |
| Two amendments in flight reserved more than the account had, since reserves do not add up | The audit's search | Orders in flight claim a bound that does |
| `amend` became a change of total if its order filled first | The audit's search | The market works out the size |
| A taker met neither the old nor the new quotes of a maker's batch | The trading page's test | The new quotes rest before any taker |

The last follows from letting cancels run first. The rule has a price: a command that names a resting order gets its quotes ahead of that block's other makers.

## For linked orders and groups

They belong in the account's orders. A market's `Participant` already ends exits exactly within that market, and settling acts across markets.
