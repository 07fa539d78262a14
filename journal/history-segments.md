# Sealing the history into segments

## The problem

The history was one SQLite file. At a quarter of `steady`'s traffic it grew by 3.1 MB a second, which is 1.08 TB a day at the brief's load. It could not be
copied while it ran, and nothing could leave it, since each entry points at older ones. The aim was a fifth of that size, in files that can be copied and dropped.

## The design

- **Entries keep their ids and links.** Only the lookup of one row changed: the live file first, and then the segment whose ids take it in. So statements,
  pages and receipts run the same code as before. Dropping the links and probing each segment was not built: at 850 segments a day, a dormant account would cost seconds.
- **A segment is sorted by account.** A trader's rows are then in one row group, and compress against each other. Receipts are asked for by id alone, so lists that belong to no account stay in order of id.
- **An absent segment is a gap.** Statements already knew how to cross blocks that they lack, and to say so. An error for each read that met one was simpler, but then
  dropping January would break every collateral statement, since those start from the first entry.
- **Conversion is sealing.** An old file gains two tables in one transaction, and its entries are a backlog that is sealed while the gateway serves.
- **The folder holds the operators' state.** A dropped segment is an empty file, so the commands need no channel to the gateway, and `cp` restores a segment.
- **Everything that grew had to move.** By arithmetic, the names of orders, the fund's fees and the heads of liens would each have added about 10 GB a day to the live file.
  The first two are in the segments, with the marks and proofs. A lien's head shrank from about 130 bytes to 12. It and the summaries of runs stay, at about 2 GB a day.

## Parquet against SQLite

The data is a gateway's history of `steady` with all 180,000 traders, at a quarter of the traffic for 200 s: 10.6 million entries, of which the first 8.5 million load the positions.
`cargo bench --bench segments` reads 200 traders, seals, reads again, and checks that the answers agree. The SQLite designs (`46d6293e`) have the same sorting, and rows
in Tidewater's encoding. Each ran once, Parquet twice, with the files in memory, on 32 threads at a load of 35 to 180. Times vary by a third.

| Three segments | Unsealed | Parquet | SQLite, a row for each | SQLite, zstd of 256 rows | The same, of 2,048 |
| --- | --- | --- | --- | --- | --- |
| MB | 2,722 | **410** | 3,629 | 620 | 554 |
| GB a day at full load, from the last segment | 1,080 | **183** | 1,340 | 251 | 230 |
| Sealing, µs an entry | | 6.8 | 7.2 | 5.0 | 4.8 |
| A trader's statement, ms | 0.29 | 3.1 | 0.32 | 0.41 | 2.7 |
| The busiest trader's, of 8 MB | 254 | 417 | 433 | 212 | 307 |
| A lien's receipts and one proof | 0.36 | 2.7 | 0.46 | 5.3 | 36 |
| An order by id | 0.08 | 1.9 | 0.05 | 0.28 | 1.3 |
| An unknown client id | 0.08 | 0.66 | 0.03 | 0.12 | 0.39 |
| Candles, which are never sealed | 0.07 | 0.05 | 0.06 | 0.06 | 0.05 |

A smaller history, of 18,000 traders and 1.7 million entries, was cut into 90 segments.

| 90 segments | Unsealed | Parquet | SQLite, zstd of 256 rows |
| --- | --- | --- | --- |
| MB | 457 | 81 | 110 |
| A trader's statement, ms | 0.43 | 16 | 2.0 |
| A lien's receipts and one proof | 0.40 | 1.4 | 0.88 |
| An order by id | 0.02 | 7.8 | 1.9 |
| An unknown client id | 0.01 | 9.7 | 2.4 |

Parquet was chosen, and it is the slower to read: about 1 ms for each segment that a trader is in, which is eight times the small SQLite blocks. But only it meets the size,
and no tool can read those blocks. Plain SQLite rows can be read, and are no smaller than before. DuckDB summed every fill by market in 0.8 s, and counted the 5,709,470 that the drill's audit had.

## What it took to use Parquet

- The library has no features but zstd, so Arrow is not built.
- Its writer makes no checksums, and with 1,500 row groups of 2,048 rows the footer is 2.7 MB. So the file has a small index of its own between the row groups,
  with a CRC for each, and the gateway never parses the footer.
- The guess was that delta encoding would suit times, blocks and ids of orders. Plain values under zstd were 13 to 20% smaller, since a fill and its order repeat them, and deltas suited money better.
  Choosing each column's encoding by trial took 431 MB to 410. Level 6 of zstd gave about 3% more, and was left. Splitting bytes into streams won only on small columns.
- Proofs are a fifth of what is left, and are mostly signatures and hashes.

## Keeping pace

`cargo bench --bench history -- 14` now seals as it stores. At a load of 55 to 130, it stored 95,000 orders a second overall, against the 80,000 of `cascade`'s crash,
and its slowest batch took 0.43 s. Two segments were sealed meanwhile. The rate was 100,000 to 155,000 between sealings, and 47,000 and 64,000 in the two millions in which
sealed rows were deleted, since SQLite writes each page that it empties. So in a long crash the history is a few seconds behind once a minute, and catches up. A live file
for each segment would avoid that, but a batch would then commit in two files.

`worst-day` was not run. By arithmetic its crash places 250,000 orders a second and makes about 250,000 entries, which is 2.5 times what the one writing thread stores, and 1.7 times
what sealing takes. After the 65 s the history would be about 40 s behind. That is more than the replicas' default 2 GiB of whole records, so it would read
summaries, which lose the reports of unfilled orders and no fill. Before the crash, at 75,000 placed orders a second, it would just keep up.

## Crashes

A file is synced and read back before one transaction lists it, and its rows leave the live file only after that. A test opens the folder as each step leaves it, and another checks the order
of the syncs with `strace`. No real power was cut. By hand, a gateway was killed 11 times under a drill, and another 25 times on a file of format 3, nine of them before it was all sealed.
The second then gave 190 statements exactly as 0.2.0 gave them from the unsealed file. The first gave the same lines, in a comparison that left out their order and the closing ones.

## Not built

A live file cannot be rebuilt from segments alone. That would read every row, at hours for each day of full load, while the replicas keep summaries for about one. So a backup copies the live file too.
