# Observers: records off the voters

## The problem

Every voter wrote every block's record. In `cascade` that was 143 of the 438 MB/s that reached the disk, and each snapshot waited for it.
With records on one replica of five, a lock's p99 fell from 120 ms to 73, in 14 of 14 alternated windows. Records are not needed to vote.

## What was built

An **observer** is a standby with three additions: an `Archive`, a listener, and reports to the voters. Paths are in `crates/runtime/replica/src`.

| Part | Where | How |
| --- | --- | --- |
| Following | `standby/` | One follower's `Log`, synced and then executed. A snapshot now waits for the records that it covers |
| The first block | `standby/source.rs` | A new copy tries the founding state, which it makes itself, then the voters' base, then their newest snapshot |
| Serving | `observer/session.rs` | The voters' own reads, exports and listener, behind the trait `Server` |
| Reports and hashes | `observer/reports.rs`, `comparison.rs` | Twice a second to each voter, which holds the log until then. Three equal hashes outvote it |
| Gaps | `records/gaps.rs`, `observer/filler.rs` | An empty file marks each. It is filled a file at a time, from any server with the same restores |
| Readers | `client/src/servers.rs`, `records.rs`, `export.rs` | They use the observers that three voters list, and leave one that is 100 ms behind another |

`tidewater standby` stays, as the same code with none of the three. Renaming it would have broken units and alerts, and gained nobody anything.

## Cost

One run of `tidewater up` with no prices, in the test profile on four shared cores, over 20 s:

| Idle | Processor, ms a second | Threads | Written, kB/s |
| --- | --- | --- | --- |
| A follower, still writing records | 20 to 25 | 25 to 29 | 377 |
| An observer | 12 to 14 | 18 or 19 | 242 |

So two observers add about a fifth to an idle ledger's processor time.
In one run of `cascade --scale 0.05` on the same cores, which were so busy that a third of the traffic was served, a venue observer took 0.14 cores and wrote 4.1 MB/s. A follower took 0.19 and 4.7. The audit was clean.

Observers gain nothing by themselves. The gain comes when voters stop writing records.

## Rejected

| Option | Why |
| --- | --- |
| Records on two followers | Those two lag, and may be elected |
| Raft learners | The leader sends more copies, and membership changes |
| Observers as signers, or as the source of feeds | They lag as followers do, and each would be another key that can falsify a read |
| Listing them in the deployment file or the ledger's state | 0.4.0 refuses unknown fields, and they must run before version 6 |
| Finding gaps by reading the files | 2 GiB at every start. Empty files cost nothing, and 0.4.0 already reads them as missing blocks |
| Copying a voter's `records/` at the upgrade | Built, and then deleted. Voters serve their old files, so the upgrade is one more gap |
| Deleting all records after a restore, as voters did | Both observers would do so together. The restore names the last block that it kept, so they cut back to that |

None of these was timed.

## What failed

- **The founding state is not always the file's.** A ledger of the first release began on version 1, which its file does not show, and the observer stopped at block 2.
  It now looks at the first block, and such a ledger's base is taken without a hash, on one follower's word, until the first signed hash checks it.
- **The earliest seed is not the best.** Loading a state drops the later records, and a held log that has reached its bound cannot make them again. The observer would also have gone back to the same base for ever.
  So a new copy begins before the end of the last only after a restore. This was found by reading, and has no test.
- **One voter's `records_gone` is too little.** A standby reseeded after one round of the voters. For an observer that loses blocks, so it now needs four, or 5 s.
- **Summaries were not cut back.** They leave empty blocks out, so a file with no summary of the last kept block looked damaged, and stayed. Deleting everything had hidden that.
- **An observer serves lost blocks until it notices a restore,** and an audit that began just then failed. A reader now passes over an observer whose term precedes a restore that the leader has been through.

## The simulator

With voters still writing records, about 215 seeds were clean. With observers alone, seeds 200 to 399 had one failure.
In seed 322 the venue was restored twice. One observer was cut off or paused from the first restore until the second, and the other's state went wrong, so it dropped its records.
By the code, the second restore's base replaced the first, and the blocks between the two were let go. Voters should keep the older base while the log that they hold still leads from it to the newer.
They must check that it does, or an observer would go back to that base for ever.
Seed 39359 then failed in the same way, and voters now do both. That helps only where the restored folder has its `held/`, as the simulator's whole disks do.

## What is left

1. Time `cascade` with and without observers. Two at the venue should write about 90 MB/s, against a goal of 150 for the whole machine. Their snapshots are most of that, and they could save at only some of the voters' blocks.
2. Observers also hash the cuts that are not saved, and check every attestation again. Skipping the first needs only a switch in `execute/cuts.rs`.
3. An observer converts its state only as it executes an activation, so records pause for that long.
4. Damaged summaries are not fetched again, and damaged records only once somebody reads them.
5. After five old disks with no restore, an observer notices the fork only if it has a record of the block that it is seeded at.
6. `status` and the drill's scenarios know nothing of observers' faults. The simulator keeps all records whole, so it never meets summaries.

[Feed servers](feed-servers.md) take their snapshots from observers.
