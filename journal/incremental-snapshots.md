# Snapshots as chains of cuts

[Cheaper cuts](streaming-cuts.md) later changed the period, the chain's length and the load.

## The problem

Killing all five replicas late in a crash stopped the venue for 27 s. A snapshot needed a frozen copy on its author and on
a peer, so busy replicas put it off, and a restart replayed up to two and a half intervals of log.

## The design

The state makes a cut every 2 s, and the last eight hold all of it. Each cut is one file, and `snapshot` lists the files.

| Choice | Instead of | Why |
| --- | --- | --- |
| A list in a small file, replaced in one step | A list in the log's state record | The log's format stays. It costs three small syncs every 2 s |
| A part is removed when its last holder drops it | Removing at each install | A transfer, an offer and an uncompared cut each hold parts for their own time |
| Replicas announce hashes, and any match installs | Asking one peer | A cut's hash is already made. Nobody waits, and a slow replica finds the hashes it needs among the last 256 |
| Uncompared cuts are written too | Writing only what was compared | Later snapshots need them. The newest cut's hash covers all their rows, and loading checks it |
| The log is purged by its growth | A purge after each snapshot | Eight snapshots' patience with a slow follower would have shrunk to 16 s |
| Pieces travel compressed | Decompressing and compressing again | A quarter of the bytes, and the checksum goes from disk to disk |

## A restart, by stage

One run of `restart-in-crash` at a fifth of its size, cut to 20 s, on 12 cores of a host whose load average was 150. The
snapshots were 128 to 142 MB before compression. Processor times are from `perf`, on a backup of the same folder.

| Stage | Wall time on the five | Processor time |
| --- | --- | --- |
| Checking the log and the parts | Not logged | 65 ms |
| Reading the parts, side by side | 0.17 to 0.52 s | 130 ms |
| Building the state and its indexes | 0.47 to 0.64 s | Under 570 ms, with the replay |
| From the third replica's load to a leader | 0.31 s | |
| Replaying, and handing over to a replica that was further on | 0.34 s | |

The outage was 3.3 s, with the second for which the replicas stayed down. The election's wait was pure loss, so the time spent loading
now counts as silence. In simulated time, five replicas that load for 1 s then have a leader within 0.15 s, where they waited at least 0.25.

Building the state is the largest stage, and grows with the state. At full size it alone would take most of the 2 s.

A wiped follower, in one such run, fetched 163 MB in 0.9 s, loaded it in 0.6 s and was sound 2.3 s after it started. The drill counted 5.4 s for its rejoin.

## The shared disk

Five logs synced 8 KiB every 4 ms beside five writers of 20 MiB every 2 s, on one busy disk. This is the p99 of the third-fastest log, in ms.

| Writers | Three runs |
| --- | --- |
| None | 1.7, 1.6, 3.2 |
| Together, syncing every 512 KiB (chosen) | 2.4, 2.6, 4.0 |
| 200 ms apart | 2.3, 2.9, 3.8 |
| Together, syncing every 128 KiB | 1.8, 3.7, 7.8 |

I expected taking turns to help, and it did not. It would also make most snapshots older. It was not tried on five separate disks, where it may.

## What went wrong

A replica that an override went without used to come back, most often, with what was given up only in its log, which Raft replaces.
Now it is nearly always in its snapshot, which Raft takes on trust. The runbook says to empty such a folder, and the replica now also notices by itself.
