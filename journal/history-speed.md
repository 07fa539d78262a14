# Making the history keep up

## The problem

At 80,000 orders a second the history has 12.5 µs for each. Its benchmark, with locks added, needed 17 to 19 µs of processor time by the
fifth million, and stored 50,000 to 55,000 a second. Batches stalled for 3 s to rewrite the log of orders or to save every head.

## The floor

For each order the benchmark has 0.9 rows to keep for good, at about 1.5 µs and 200 bytes each, and 1.8 changes to an order's state. Those
need about ten waits for memory, of about 0.25 µs each on this host. So the floor is about 4 µs and, with SQLite's log, 400 bytes.

An unfilled order gets no row and no index in SQLite. It reaches only the log of orders, once for each batch in which it changed. Leaving
it out of that too would have lost its report in a crash, or needed a second place to resume from.

## What was tried

Figures are of the fourth million, one run each. The host's load was 75 to 200 on 32 threads, so differences under 1 µs are noise.

| Change | µs | Bytes written | Longest batch in the run |
| --- | --- | --- | --- |
| At the start | 18.9 | 1,286 | 3 s |
| Orders in one array, a log that is swept a little in each batch, and heads saved in steps | 13.4 | 1,073 | 0.7 s |
| Checkpoints on another thread, so that no batch waits for their syncs | 12.3 | 1,091 | 0.7 s |
| Pages of 16 KiB (about 1 µs by themselves), a smaller table of client ids, and the program's new allocator | 9.5 | 1,149 | 1 s |
| No second thread for orders | 7.2 | 1,152 | 1 s |
| LZ4 on the log of orders, against 8.4 µs and 1,152 bytes in the same minute | 8.3 | 664 | 0.6 s |
| A save of heads spread over a million entries, which raised the third million from 75,000 to 106,000 | 9.0 | 906 | 1 s |

The last change moves part of the save from the third million to the fourth. Liens' heads are now keyed by serial, high byte first. By
arithmetic the old key made each save dirty the whole growing table, but that was not measured by itself.

- **The second thread was a loss.** It was started for each batch, on any core, and found every cache cold.
- **Prefetching lost** (a695c71). The guess was that short loops of lookups would overlap their waits. It saved 2 to 5%.
- **A smaller page cache** of 8 MiB changed nothing.
- Applying a batch to memory during its commit was not built. A failed commit would then need a reload of seconds.

The result is twice the floor, and the profile is flat: a quarter is waits for memory in hash tables. The price is a start after a crash of
about 7 s, against 4 s, since heads are saved half as often.

## Restores

Candles and orders' totals are sums, so marking entries as undone did not mend them. A restore now reads back through the lost entries once,
takes their fills out of the orders, and builds the candles again from the minute of the first lost trade. Keeping what is needed to undo
each batch would have cost every batch something, for an event that may never come.
