# Doing without the clone

Rows were later [encoded in place](streaming-cuts.md), lanes became rows, and the hash became [SHA-256](signing-snapshots.md).

## The problem

Queries, previews, snapshots and the state's hash each took a copy-on-write clone. The clone was free, but every block
after it copied the pages that it wrote, so a query before each block made execution 2.4 times as slow. Once a minute all
five replicas also encoded and hashed their whole states at the same moment, and the slowest locks waited behind that.

The floor for a cut is one copy of each row that changed. For a query it is the rows that it reads.

## The design

Large state is in `table::Table`: rows in chunks that never move, with a dirty bit each. The rest of a state, its *shell*,
stays cheap to clone. Before a row's first write, the table copies it for whoever is owed it.

| Use | How |
| --- | --- |
| A query | On the live state, between blocks |
| A long answer | The table is pinned and read 256 rows at a time, and the view is built on another thread |
| A preview | Runs on a clone of the shell that borrows the tables, whose rows are then put back |
| A cut | The shell, the dirty rows and an eighth of the others, copied between blocks |
| The hash | The sum of the rows' hashes, and the shell's, brought up to date at each cut |
| An export | Every row, copied in the same way and put together on the reader's thread |

- **Rows are cloned for a cut, not encoded.** The prototype encoded them on the executing thread, so an account with a
  million claims paused it for 90 ms, and each claim needed a row. A long list of claims is a persistent tree, which clones
  at once. The price is that such an account is written whole in every cut in which it changes.
- **A table that nobody lists is part of the shell.** Forgetting one costs time and never a right answer, so no macro is needed.
- **The hash ignores row numbers and blank rows.** Replicas that load a released snapshot at different blocks give a
  map's entries different rows. It is XXH3, since it finds faults and not liars.
- **A preview is limited by the block's own budget for makers,** lowered to 256. A result under the limit was cut short by nothing.

## Measurements

`cascade` at a quarter of its size, replayed: 50,000 accounts, 90 MB encoded. Figures are processor time, from one run in
which the variants shared a core, on a host with a load of about 100. Every block matched the record.

| | Seconds of execution |
| --- | --- |
| Before, frozen one second in ten, with no queries (built with LTO, unlike the others) | 17.6 |
| Tables, with the venue's first changes of layout, and a cut every 2 s | 15.0, and 0.8 copying rows |
| With results found in one line of memory, and lanes' roots remembered (not measured apart) | 14.0, and 0.8 |
| The same, with an account's query and a preview before every block | 13.4, and 0.8, without the reads themselves |

The table's own share of the first gain was not measured apart from the layout's. The prototype put it at 8%.

| | p50 | p99 |
| --- | --- | --- |
| An account's query | 31 µs | 450 µs |
| A preview | 186 µs | 600 µs |
| Beginning a cut | 300 µs | 460 µs |
| One step of a cut | 58 µs | 540 µs |

Each kind had outliers near 10 ms in some runs and not in others, as blocks did. They were not traced.
Most of a preview is cloning the markets. Sharing their recent trades took it from 250 µs.

A cut is 18 to 31 MB, and takes 70 ms to encode and hash on its own thread. Loading eight, 205 MB, took 0.61 and 0.74 s at
first, 0.45 and 0.48 with tables decoded side by side, and 0.22 and 0.24 with the indexes of results and holders built in
bulk. Inside replays that shared their cores it took from 0.3 to 1.0 s. Full size was not run.

## Wrong guesses

- **That many dirty rows would be unchanged,** since judging an account writes its memo. Leaving those out saved 2.5% of the bytes.
  It stays, because it is three lines.
- **That decoding rows would be most of a load.** The slowest part was the index of results, filled in random order.

## What is still in the shell

Lanes are, so a backlog is written whole in every cut until it drains. So are books' levels and held stops.

## The check

`ledger::testing::Meddler` interleaves blocks, cuts, copies, previews, slow reads and restarts, beside a twin that is left
alone. Eleven mistakes were planted by hand, and the venue's test failed for each: a new reader not told of the next write,
a write not marked dirty, three ways to undo a trial wrongly, only one reader served, a pin that reads new rows, the rotating
part left out, a new blank row left out, blank rows hashed, and seized liens not indexed.
