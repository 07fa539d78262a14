# A standby at another site

Losing a ledger's five machines lost all since the last backup made by hand, which at full load is 2.4 million orders a minute.
The aim was a loss of under a second, at no cost to the ledger. The [runbook](../docs/runbook.md#run-a-standby) says what was built.

## What is copied

Only the last option was built. The others were weighed from the code and from the sizes below.

| Option | Outcome |
| --- | --- |
| A Raft learner | The leader, which is the busiest machine, would send a fifth copy and hold back purges for it. Membership would have to change, and 0.2.0 accepts only five seats |
| The stream of records | It exists, and 0.2.0 serves it. But it lacks the entries that replication adds and a snapshot's label and signatures, so the folder would not be the replicas' log |
| A follower's log and each new part of its snapshots, with no execution | A small machine would do, but nothing would check the state, and a part is written every second |
| A follower's log, executed at the standby | Chosen. It takes about 215 bytes an order. The standby writes its own cuts, and gives one the follower's header when the hashes match, so a restored replica's snapshot has its two signatures |

Entries are synced before they are executed. So the loss depends on the network and the disk, and slow execution only lengthens a restore.

## Who may read the log

A backup needs no key and no operator's signature, and holds no secret. The client port already gives anyone the whole state and every block, so the log is served there too, and a standby has nothing to steal.
A list of standbys' keys would have been one more thing to rotate. The price is that a stranger can use up a replica's two turns for sending snapshots, as it can with exports. That delays a new copy, and not a standby that is following.

The standby trusts one follower for the entries since its last snapshot, as replicas trust a leader. False entries would show as a different hash at the next cut.

## Seeding again

A store can install a later snapshot over its own in one step. That was not enough: it takes no earlier one, which a restore can bring, and its log cannot have a gap. A full-size snapshot can take longer to cross a slow link than the
replicas keep their log, so the entries after it travel beside it, into a store of their own. A link then moves to the new folder, once its snapshot has been loaded and its log has passed the old one's.

## Rehearsals

`scripts/rehearse-standby` runs twenty replicas, a relay, the load and a standby of the venue on one machine, over loopback, with the optimized test build. The machine had 32 cores, and other work.
Lag is the metric, sampled for 30 s before and 30 s after a new copy. The loss is the time between the standby's last block and the newest in any log of three lost disks, so it may count blocks that were never acknowledged.
A killed process's sockets still deliver what they hold. A real site would also lose what is on the wire, which is half a round trip.

| Share of the full load that was offered | 0.1 | 0.4 | 0.4 |
| --- | --- | --- | --- |
| The machine's load average | 260 to 700 | 100 to 270 | 180 to 260 |
| Commands a second, in each 30 s | 4,010; 4,010 | 16,010; 5,890 | 6,940; 10,270 |
| To the standby, MB/s | 0.86; 0.86 | 3.3; 1.4 | 1.7; 2.4 |
| Median lag, ms | 36; 36 | 14; 103 | 88; 78 |
| Worst lag, ms | 122; 527 | 121; 430 | 524; 365 |
| First copy | 43 MB in 1.2 s | 159 MB in 1.1 s | 133 MB in 4.0 s |
| New copy after an absence | 10 s | 7.6 s | 3.9 s |
| Lost, ms and blocks | 107; 24 | 96; 5 | 13; 1 |
| From the loss to a leader | 22 s | 12 s | 10 s |
| From the loss to three repaired links | 26 s | 35 s | 24 s |
| Audit, which starts after the restore | Clean | Clean | Clean |

Those are all the runs. The full load was not tried, since the machine could not keep up 0.4 of it: the loss came at the second of each pair of rates.
The rate fell as the standby returned in the second run, and before it had started in the third. So these runs cannot show what a standby costs the ledger, which needs a quiet machine.

In the first run the leader sent each follower 272 bytes a command, by the sockets' counters. That includes the batches that it asks one of them to attest.

Power cuts were tested on simulated disks, for the store that a standby fills. Moving the link was tested only with kills.
