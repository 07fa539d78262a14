# Keeping what a history needs

## The problem

Replicas kept 2 GiB of records and nothing older. Full load filled that in under four minutes, and one trader who placed and
cancelled orders filled it in 60 s, for free. A history that was away for longer lost its fills.

## Options

| Option | Outcome |
| --- | --- |
| More records | Not built. Orders fill any disk at the same 35 MB/s |
| Keep records until a history says that it has them | Not built. A replica cannot tell a history from a stranger, so anyone could have them dropped. SQLite's unsynced tail would also make a true history's word false after a power cut |
| Write a second, short record of every block | Not built. Every block would pay, and two chains would have to be cut back together after a crash |
| Cut each file down as it leaves the 2 GiB | Chosen. It runs on its own thread, costs nothing until the records are full, and works on files of earlier releases |

A summary is a `Record` with no commands, and with only the events and proofs that a history files. So the history has one
way of reading, and a block with nothing in it needs no summary at all.

## What it measured

With `--records-mib 1`, so that nearly everything was summarised, on one shared machine:

| Traffic | Summary |
| --- | --- |
| 399,068 sides of fills among 20,000 traders, at one price, with random client ids | 66 bytes each |
| 20,000 locks, with their proofs | 74 bytes each at the venue |
| 1,000 trades, and then 20 s of one trader's orders and cancels, with `--records-mib 128` | 33 kB in all |

A new history that was built from those summaries had the same number of fills as the one that had followed live.

## What it costs

Since nobody's word drops a summary, they grow to their bound even beside a sound history. A tenth of the free disk was
chosen because five replicas on one machine then take about a third of it together.

Summaries can run to thousands of files, so a replica now holds only the newest open. It also used to drop all of its records
at any missing block, and a rolling restart could have emptied all five. Now it keeps the files on both sides.

## Large records

One command of 70 market orders made a record that passed an outbox's limit, so every reader was cut off at that block, for
good. Bounding a block's work does not cure that, because a repair's statement is exempt. Records now travel in parts of 1 MiB,
and readers share one copy. A history passed a block of 700,000 fills in 15 s, in a debug build at a load average of about 40.
