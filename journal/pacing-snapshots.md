# Pacing the snapshots

## The problem

Cuts were the largest known cause of a lock's p99: without them it fell from 71 ms to 33. Each second, all twenty replicas copied their changed rows and hashed them.
The venue's five then wrote about 29 MB each, in about 100 ms, with a sync for each megabyte. That is 1.5 GB/s at a disk that the logs share.

The plan was to save every 10 s. Neither a restart nor a proven read was allowed to get slower.

## Eight ways, in one run

Whole runs differ too much to compare. So `07ade3fa` changes its way of cutting every 2 s, and `probe.py` there sorts the locks by when they were due.
These are from the crash of four runs of `cascade`, on 32 threads of a quiet virtual EPYC, with records on one replica. Each row has about 20 s and 90,000 locks.

| Way | Lock p50, ms | p99 | p99 of the median second | p99 in a second's first 200 ms |
| --- | --- | --- | --- | --- |
| As in 0.4.0 | 15.4 | 49 | 33 | 53 |
| A megabyte and a sync at a time, over the rest of the second | 14.7 | 52 | 34 | 66 |
| The same, hashed at niceness 19 and copied on one thread | 14.6 | 47 | 31 | 54 |
| **Slices of 256 KiB over 400 ms, with one sync** (chosen) | 13.9 | **41** | 28 | 44 |
| Written to the page cache, and never synced | 13.4 | 45 | 32 | 56 |
| Only certified, as nine seconds in ten would be with rare saves | 13.1 | 40 | 29 | 50 |
| Only certified, in four passes a second | 17.8 | 54 | 26 and 42 | 46 |
| No cuts (a bound) | 12.3 | 31 | 26 | 31 |

The last two columns are of each window's later second, and for four passes also of the earlier. A few seconds late in the crash decide a p99, so differences under about 5 ms may be noise.

**Writing in slices gains as much as not writing at all.** The other half of the cost is certifying, which rare saves would keep.

## Why a busy venue still saves each second

Replay runs at about 1.4 times real time in a crash: 1.3 and 1.6 s of log took 0.95 and 1.05 s. Execution is two thirds busy then, and replay is the same work.

| Design | Log to replay | Bytes from a venue replica | Outcome |
| --- | --- | --- | --- |
| Every second, in slices | 0.4 to 1.4 s | Under 29 MB/s | Chosen |
| Every 10 s | Up to 10 s, so 7 s more outage (computed) | About 12 MB/s (estimated) | Rejected: no gain in p99 beyond slices, and a restart fails by far |
| Every second to the page cache, and synced once a minute | As now after a kill, and over a minute after a power cut | About 6 MB/s (estimated) | Rejected: a power cut is the likeliest way to lose all five |
| An offset for each ledger's cuts | | | Rejected by reading `backing`. A statement needs a collateral ledger's state from before the venue's and one from after. Cuts at one moment usually serve as both. With any offset, a statement waits for the next second or carries a second's messages |

So the blocks that are cut and saved are those of 0.4.0, and a rolling upgrade needs nothing new.

## What was built

- **A part is written while its cut is made,** in slices of 256 KiB over up to 350 ms. Each slice starts its writeback at once, and the file is synced every 2 MiB, which bounds the queue at a slow disk.
  Writing only after the cut, as in the table, would leave a restart 0.4 s more log.
- **From version 6, a row is saved unchanged only if its last copy is growing old.** It has a turn in every eighth cut, and passes it if it was saved in its last turn or since. 0.4.0 could not go on with such a chain, so version 5 keeps the sixteenths.
  Rows that all change at once and then rest come back in eight cuts of sixteen, at twice the old rate.
- **Certifying no longer waits for the disk.** A replica that is still writing its last part makes a cut that is only hashed.
- **Observers and standbys copy their rows half a second late,** since they sign nothing. They cut the same blocks, and on one machine their work and writes no longer meet the replicas'.
- **The trees are built as soon as a state is loaded.** The first cut after a restart used to begin that.

**The built form has not been timed at full size.** The table's slices came after the cut and had one sync, and the other four changes have no figure of their own.
Unchanged rows were about a quarter of a part in a crash at 6% of the size, which bounds what saving them less can gain.

`restart-in-crash` still failed in both runs of an earlier form, which wrote over 500 ms after the cut, with records on every replica.

| Seconds after the replicas start | Folders open | States loaded | Leader elected | Log replayed | Outage | Served |
| --- | --- | --- | --- | --- | --- | --- |
| First run | 0.20 | 0.83 | 0.86 | 1.81 | 2.96 | 92.6% |
| Second | 0.18 | 0.76 | 0.78 | 1.83 | 2.92 | 93.8% |

Writing during the cut should take about 0.3 s off that replay.

## What binds

- **Certifying,** at 9 ms of the p99. It takes 4% of the executing thread and 0.13 cores of the recording thread, a third of which is SHA-256. All of it falls in the first 300 ms of a second, on a machine that has 22 of its 32 threads busy.
  Spreading it makes certified states older. Passes ahead of the cut copy busy rows again and again, and were worse.
- **A restart,** which loses about 1.4 s of orders for each second of outage, since liquidation must then catch up. So 95% served needs an outage near 2.1 s. Of that, 1 s is the drill's, 0.2 s opens the folder and 0.55 s loads the state.
  That leaves 0.35 s for a replay that takes 0.3 to 1.0 s. A load is 1.3 s of processor time with no function above 8%, and five run at once. `bench/restart.py` shows the stages.

## Next

1. Time the built form, and `restart-in-crash`. `6997ce19` alternates it with the old writes, with collateral ledgers that copy 35 ms apart, and with a cut that is late only at two thirds of a second. It compiles, and has not run.
2. Cheaper execution shortens the replay and the catching up alike. It is the only lever that is large enough for `restart-in-crash`.
3. Opening a folder reads every part to check it, and loading reads and checks them again. Checking once should save about 0.1 s.
4. Save an account as its difference from its last copy. In a crash at 6% of the size, differences were a seventh of the changed accounts' bytes. It needs a new format, and 70 MB for the last copies.
   With a chain of 32, in which receipts expire before they are saved again, a replica would write about 11 MB/s (estimated).
5. Have observers save one cut in ten. Any subset of the replicas' blocks has their signatures. That would spare about 14 MB/s each (estimated), and lengthen a restore from their folders.
