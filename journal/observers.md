# Observers and feed servers: decided, but not yet built

Records and snapshots cause most of a lock's p99, and one lagging voter can make feeds late for 40 s. So voters will only order, execute and sign.
An **observer** is a standby that also keeps records and answers queries. A **feed server** is a gateway that reads every block's events and does all work by topic.

Measured figures come from earlier releases and prototypes, mostly in single runs. The rest is reasoned. Paths are in `crates/runtime/replica/src`, unless they name a crate.

## What moves

| Part | Today | Afterwards |
| --- | --- | --- |
| Records, summaries | `records/`, `serve/streams.rs` | Observers |
| Whole state, for the risk desk | `serve/exports.rs`, `execute/exports.rs` | Observers |
| Exports | Those, and `execute/restored.rs` | Three servers must still agree: observers first, then followers |
| Feeds | `serve/feeds.rs`, `serve/subscribers.rs` | A new crate, `feeds`, used by feed servers and voters |
| Feeds' snapshots | `serve/reads.rs` | Observers, with voters as a fallback |

Voters keep signed reads, proofs and the certified state. They lose their `Archive`, a snapshot's wait for records, and consensus's `history_end`.
Delete `serve/catch_up.rs`, `serve/recent.rs`, the replay scheduler, `credits.rs`, the governor's `LAGGING_PACE`, and the client's `feed/race.rs`, spare connections and cost of moving in `lateness.rs`.

The audit, history, backups' `has_block`, keepers and the drill read records through `client/src/records.rs`, which turns to observers. Relays, repairs and `backing` read none.

## Running observers

**How many.** Run two for each ledger, on different machines. Those may also run voters. Run two feed servers for the venue. `tidewater up` and the drill start them all.

**Naming.** `deployment.servers.toml`, beside the deployment file, lists each ledger's observers and up to four feed servers, with identities and addresses. Replicas reread it when it changes.
Clients ask the replicas, use entries that three list, and pin those identities. They use their own copy of the file if three do not answer.

**Following.** An observer reads `Log` from one follower, syncs it and executes it, so its folder remains a backup.
It also connects to all five voters, proves its identity, reports what it has synced, and receives their hashes of effects and state.
If three differ from its own, it stops answering, drops its records since the last agreement, and seeds again. It fills any gap from the other observer.

**Signatures.** Observers and feed servers sign only their greeting to a voter. Results and reads, including those of direct clients, still come from voters.
Records and feeds stay unsigned, so the guarantees must name both roles as trusted for them. The audit reads both observers and compares them.

**Losing one machine.** Each voter holds the log until every listed observer has synced it. So a block is always on three voters or two observers.
Purged segments move to `held/`, which only the shipper reads, so Raft purges as before.

After a founding, a restore or the upgrade, voters also keep their starting snapshot, the **base**, until every observer has passed it. Observers seed from it, and so miss no first blocks.

**Losing every observer.** No block waits for one. `held/` takes the disk that records and summaries had: 2 GiB and a tenth of what is free.
At `cascade`'s measured 15.4 MB/s, that is 13 minutes with 100 GB free, or 110 with 1 TB. A minute's silence raises an alert.
Past the bound, voters drop the base and the oldest segments, and trade on. Blocks that no observer executed become a gap, which readers get as `records_gone`.

**From 0.4.0.**

1. Write the list and start the observers. They follow with today's `Log`, and copy the past with `Records` and `Summaries` from the replica that has most.
2. Upgrade each replica. It stops writing records. Its command refuses to start unless two observers are listed, but does not need them running. Rehearsals are exempt.
3. Until version 6 is activated, replicas forward `Records`, `Summaries` and `State` to an observer, so old readers keep working. Afterwards they answer `invalid`, with the upgrade step.
4. A replica deletes its old records once two observers report all of their blocks.

After an upgrade by restart, observers import a copy of a replica's `records/` and seed from the base. No stored format changes.

## Feeds

**The stream.** After the commit, one thread on each voter encodes a block's events into 256 slices by account, and one for markets, prices and links.
Each topic lies in one slice, so its order holds. Empty blocks are sent too. Voters keep 10 s of these bytes, or 20 paces if longer, counted in heights.
Only listed feed servers read voters, since forty gateways would take 9.5 GB/s. Further gateways read the same stream, or single topics, from a feed server.

A feed server reads the leader and one follower, and takes whichever copy first continues its last block. It replaces a lagging source, and no subscriber moves.
If two copies differ, or a restore arrives, it discards its blocks and ends its feeds. It links each event to its topic's previous one, so a resume reads only that topic. Live blocks go before openings.

**Snapshots.** To open a feed:

1. Choose the earliest acceptable block. It is no earlier than the subscriber's position, or the oldest block kept. For direct clients, whose snapshots are linearizable, one shared read at a voter supplies it.
2. Ask an observer for the view at that block or later.
3. Wait until the stream has the answer's block, with the same term and stamp.
4. Send the snapshot, and then the topic's linked events after it.

If no observer answers in 2 s, a follower does, at a fixed maximum rate. After a restart, feed servers and voters refill their 10 s from an observer, which encodes them from its records.

**Direct clients** keep `Subscribe`, `Resume` and `Mark`. The new client prefers feed servers, and falls back to followers.
Voters serve feeds with the same crate. Once version 6 is active and feed servers are listed, they do so at low priority, for 65,536 feeds by default.

## Certifying and saving

Voters go on certifying every second, with the cuts that are hashed and not written (`execute/cuts.rs`). From version 6 they save about every 10 s, at an offset for each ledger.
Certifying gets no offset: states one second apart made a statement 470 KB, against a median of 30 (measured).

Observers skip the unsaved cuts. They must save at exactly the voters' blocks, since their snapshots borrow the voters' signatures.
Certifying still copies changed rows every second, so expect less than the gain measured with no cuts, which was 71 ms to 33. Pacing and replay are designed separately.

## Rejected

| Option | Why |
| --- | --- |
| Records on every voter | Measured: 143 of 438 MB/s. With one copy, a lock's p99 fell from 120 ms to 73 |
| Records on two followers | Reasoned: those two lag, and may be elected |
| Raft learners | Reasoned: the leader sends more copies, and membership changes |
| Observers as the stream's source, or as signers | Reasoned: they lag as followers do, and each would be another key that can falsify a read |
| Listing them in the deployment file or the ledger's state | Reasoned: 0.4.0 refuses unknown fields, `LedgerInfo` is stored and fingerprinted, and they must run before version 6 |
| Cheaper replays inside voters | Measured: two repairs left credits 2.8 and 10.9 s late, against 12.9 and 7.8 |
| Work by topic on voters | Measured: 176 ns an event, against 23 for slices, without sockets |

**Two goals remain at risk.** Two venue observers write about 90 MB/s, so one machine would write about 200, against the goal of 150. They also take two to three cores.
Ten seconds of events take about 300 MB in `cascade`. LZ4 on older blocks would cut 80 bytes an event to 31, for 148 ns (measured).

## Traps in the code

- Each second's hash of effects is made from records' checksums, inside `Archive::write`. Voters must still compute the same value, since 0.4.0 compares it.
- `Mirror` never awaits a cut's `history`, so a snapshot could pass unsynced records. It accepts no founding state, which has no signatures.
- `Mirror` seeds again at 1 GiB of unchecked log, and the shipper sends only the newest signed header. Catching up needs backpressure and the older headers.
- A store reads its whole log at every start, so delaying purges would lengthen restarts.
- The standby sweeps its `copy-N` folders, so records must lie outside them. It uses `std::fs` and symlinks, which the simulator lacks.
- `Shelf` only appends, and opening it at an earlier block deletes later files. Fill gaps in a separate folder, and rename the files in.
- Taint deletes all records and summaries. After a restore, both observers would do so together, so set them aside instead.
- A standby deletes an old copy if `has_block` finds its last block. An observer must not ask itself.
- `records/restored-state` must survive the deletion of old records.
- A history skips ahead on `records_gone`, so a voter must never say that for "ask an observer".
- Checking a lien's move (`trader/sub_accounts.rs`) reads records. Without an observer it reports `outcome_unknown`.
- A gateway allows 200,000 topics, and 4,096 subscriptions on a connection. A feed server needs a listener with a replica's limits.
- Sub-accounts share their parent's first 20 bytes, so slice by a hash of the whole key.
- The simulator finds divergence by reading every voter's records, and needs another way. It and the drill already use the name `observer`.

## Order of work

The first commit adds these, and refuses the unbuilt requests:

| Interface | Purpose |
| --- | --- |
| `Servers` | The list, and its request |
| `Challenge`, `Identify { key, signature }` | Signs the deployment, ledger, voter and nonce. Such connections are never evicted |
| `Kept { synced, ranges }`, `Fingerprints` | An observer's report, and the voter's hashes |
| `LogFromBase` | Seeds from the base |
| `Events { after, slices }`, `BlockEvents { at, previous, restored, slices }`, `slice_of` | The stream |
| `QueryAfter { query, block }` | A snapshot. `View` answers it, and so carries added fields |
| `feeds::Hub` | Takes blocks, openings and snapshots, and returns responses, without I/O |
| A trait for the head and soundness | Replaces `Node` in `serve/reads.rs`, `streams.rs` and `exports.rs` |

Each step then lands by itself.

| Track | Owns | Steps |
| --- | --- | --- |
| A. Voters | `store`, and whatever B and C do not own of `consensus` and `replica` | 1. Identities and the effects' hash. 2. `held/` and the base. 3. `Events`. 4. Rare saves. 5. Forward readers and stop records, after B2, D1 and E2. 6. Deletions, after D2 |
| B. Observer | New `observer/`, `standby/`, `records/`, `serve/{reads,streams,exports}.rs`, consensus's `mirror.rs` | 1. Records and queries, on `host`. 2. Gaps, imports, comparisons and restores. 3. Exports and refills |
| C. Feeds | `feeds`, `gateway`, `api`, `credits.rs`, `serve/{feeds,recent,catch_up,subscribers}.rs` | 1. The hub. 2. The feed server, after A3. 3. Snapshots, after B1. 4. The hub on voters. 5. Deletions, after D2 |
| D. Readers | `client`, `audit`, `operations`, `risk` | 1. Discovery, records and exports. 2. Prefer feed servers, and delete the race |
| E. Operation | `cluster`, `tidewater`, `doctor`, `drill`, `sim`, `deploy/`, `docs/` | 1. The file and commands. 2. `up`, the drill and the simulator. 3. The upgrade, and faults in every role |

Before D2, compare feed servers with voters' feeds in `cascade`. Their extra hop is on a lock's path, and has not been timed.
