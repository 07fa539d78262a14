# A stall of every ledger

## The problem

Twice, with no fault, all ledgers of a `cascade` stopped together: for 5.6 s, and for about 0.3 s in a run with a lock p99 of 877 ms. They share only the disk and the host.
In the second, the slowest locks were sent on time (0.4 ms) and then waited 331 ms for their home block and 340 for its commit. So processors ran, and the disk is the suspect.

## Watching

Beside 14 full-size runs on two hosts, probes timed a sync of one page, a direct read, a sleep and a huge page's first touch, about 50 times a second. They also read the counters of the disk, memory and stolen time.
The scripts are in `trials/` at `6e743511`. **The stall did not recur, so its cause is not proven.** The slowest sync took 70 ms.

| In one run's traffic | Range |
| --- | --- |
| Written, GB | 9 to 15 |
| Discarded, GB | 1.8 to 2.4 |
| Slowest sync, ms | 8 to 70 |
| Slowest touch of a huge page, ms | 3 to 56 |
| Stalls for compaction, and major faults | None |

Three of those runs had a lock p99 of 373 to 1,028 ms for another reason. The host stole 7 to 9 cores throughout, the median was 73 to 122 ms, and no sync took over 50.

## Provoking it

Each of these ran twice on the idle machine, beside the same probes.

| Action | Slowest sync, ms | Slowest sleep of 10 ms |
| --- | --- | --- |
| **Four writers each write 1 GB, and then sync** | **728; 556** | 10; 13 |
| Deleting those 4 GB, with discards | 33; 17 | 10; 10 |
| Touching 32 GB of huge pages | 1; 2 | 10; 10 |

So deletions and huge pages, the first guesses, do not stall a sync on this host. A burst of writes does, and with the right shape: syncs wait, and processors run.

The drill's own processes made no such burst: 9 to 17 MB were dirty in its worst seconds. Another writer on the disk could, inside the machine or on its host.
Both stalls came in the second run of a series. Here 950 MB that builds had left dirty were also written during the second run, but no sync then took over 43 ms.

Nothing was changed. Run `sync` before a timed drill, and keep bulk writers off a replica's disk.
