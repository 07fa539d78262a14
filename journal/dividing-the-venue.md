# Dividing the venue's state

## The problem

[`worst-day` needs more than one thread](worst-day-traffic.md). A block can run in phases, by account and by market, only if it is known which rules touch what.
Every rule was a method of `Venue`, in 58 files, so nothing showed that. A dozen predicates about links were asked in about 45 places, and each caller knew what the timers meant.

## What was built

The state is in four parts, and each rule is a method of the narrowest of six scopes. `parts.rs` and `scopes.rs` have the tables. Eighteen files still add to `Venue`: those that
order a block, write prices or terms, or answer queries.

- **The unit is one account.** `AccountRef` and `AccountMut` hold one row, and cannot reach another or a book. So no rule about an account can depend on how accounts are grouped.
- **Judging only reads.** The checks of an order, a fill and a withdrawal take `&self`. `with_staged` gives any reader an account that is staged, and copies it only if that is needed.
- **A fill has two halves.** `Changing::fill` settles an account, and `Book::follow` updates the market.
- **Permits are worked out once a block.** The links' timers are private to `Links`.

Five hidden dependencies turned up, and were removed without changing a result.

| A rule about one account | Now |
| --- | --- |
| Valuation read each asset's record of locks after a fall | That record is with the claims |
| Planning a seizure read the next seizure's id | Seizures are numbered as they are issued |
| A refusal read the fund's positions, to name a price in doubt | The fund's reckoning records that market |
| Paying funding wrote to its market's rounding | That is a sum over accounts |
| A review wrote to the sweep, and to the fund's bad debt | Both are with the accounts |

## How it was checked

A temporary patch hashed each block's events, messages, outcomes and steps. The hashes were the same before and after in all 438,152 blocks of the venue's tests, the repair tests and the
money search. An earlier form of the change also agreed in 2.35 million blocks of the search, with 3,000 histories of each kind. One kind failed there, in both builds alike.

| Side by side on one core, with equal digests | Before, s | After, s |
| --- | --- | --- |
| The division alone: `cascade` at 0.3 | 4.56 | 4.67 |
| The division alone: `worst-day` at 0.1 | 13.32 | 13.22 |
| With [two small gains](worst-day-traffic.md#what-each-change-gained): `cascade` at full size | 15.5, 16.0, 15.8 | 15.1, 15.4, 15.4 |
| The same: `worst-day` at 0.3 | 34.4, 34.8, 35.6 | 31.2, 31.5, 32.3 |

Cuts took the same time, to within 5%.

## Options that were not built

These were only reasoned about.

- **Shards that own their tables.** An order's slot is stored in its account, its neighbours and its level. Slots would then depend on the number of shards, and so would cuts and their hashes. The conversion would have to renumber orders while they trade.
- **A fixed number of owned shards.** That makes the number part of the format, and costs every block on one thread a visit to each.
- **Scopes over a whole shard.** They would have been a smaller change, but would let a rule read its neighbour in the shard.
- **Merging the links' timers.** That changes results. With permits, it now touches only `links.rs`, `awaited.rs` and `staleness.rs`.

## What shards still need

[Shards came later](threads.md). There were none yet, since under today's rules nothing could use them. They should be borrowed for a phase, as ranges of rows, so that the stored tables stay as they are.

| Shared today | What a shard would do |
| --- | --- |
| A table's dirty bits and readers | Note its first writes, with the old rows that are owed, and hand them over at the phase's end |
| `Queues` and `AccountTotals` | Keep its own changes, which commute. The watch divides by range |
| The indexes of liens, seizures and expiries | The same, but an account must see its own changes within the phase |
| Order slots and ids | Take them by place in the block, before the phase |
| The links of a price level, which are in the orders' records | Lend the records to the markets while they match, or move the links to a table of their own |
| `&mut Treasury`, in locks and seizures | Add up differences. Seizure ids and the room under a cap are read as they change, so those need a new rule |
| The fund's cash, at each fill | Add up fees by market |
