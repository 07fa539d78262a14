# How the history finds a trader's entries

## The problem

The history must store every fill at full load, for good, on a machine that is doing other work, and still find one
trader's newest hundred at once. Fills arrive in block order and are read by trader, and there are 180,000 traders.

SQLite was chosen over redb without a measurement: operators already have tools that open, check and copy its files.

## What was tried

`cargo bench -p tidewater-history --bench history -- 8` stores eight million fills, a third of them one trader's, in
batches of 10,000. Each design ran once, on a shared 32-core machine whose load average was between 4 and 13.

| | An index on the trader (2b097f2) | Back pointers (bfcd028) |
| --- | --- | --- |
| Fills a second, first million | 97,179 | 319,407 |
| Fills a second, eighth million | 30,648 | 183,100 |
| Bytes written for each fill, eighth million | 6,726 | 444 |
| On disk | 1,934 MB | 1,594 MB |
| The busiest trader's page of a kind that it has none of | 1.6 s | 14 µs |
| The busiest trader's statement, 2.7 million lines | 5.5 s | 15.5 s |

The index is the obvious design, and it fell below 40,000 a second after three million fills. Once each trader has its own
page of the index, a batch rewrites a 4 KiB page for nearly every fill, once in the log and once in the database. Those
writes would also compete with the replicas' syncs on a shared disk.

With back pointers an entry is only appended. It names its trader's previous entry, and the previous one of its kind.
What changes is one small head for each trader. Keeping heads in a table that every batch updates was not built: by
arithmetic it dirties thousands of pages a batch again. So heads that moved stay in memory and are saved once in two million
entries, and a restart reads the entries since then to find them. They are derived data, so a crash cannot make them wrong.

## What it costs

A statement is oldest first, so it walks the list twice, and the largest became three times slower. A page's cursor must
be an entry of that list, so there is no "from this date" yet. Both seemed a fair price for keeping up.
[Milestones](history-checks.md#streaming-statements) later removed the first walk.
