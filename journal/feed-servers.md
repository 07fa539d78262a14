# Feed servers, and feeds that cannot collapse

## The problem

In `worst-day` with a machine for each replica, proofs landed in 110 ms and traders saw their margin up to 40 s late. A follower kept 0.7 s of decoded events. Feeds that left a slow follower
arrived at the next needing its records, and that replay ran about as slowly as events were made. It also delayed the live feeds there, which then moved too.
With two followers paused for 1.5 s on one machine, credits stayed 7.8 to 12.9 s late. Two cheaper replays of the same kind left them 2.8 and 10.9 s late.

## What was built

| Part | Where | How |
| --- | --- | --- |
| Encoding | `feeds/src/slices.rs` | Each replica groups a block's events by topic, once, on a thread of its own. An update is then a range of those bytes, which nobody decodes or clones |
| The hub | `feeds/src/hub.rs` | Keeps 10 s of blocks, and serves `Subscribe`, `Resume` and `Mark` without I/O. Replicas and feed servers run the same one |
| Replays | `feeds/src/replays.rs` | Topics lie in 256 slices. One pass over a slice serves up to 512 feeds, in short steps between live blocks |
| Sources | `client/src/events.rs`, `feeds/src/merge.rs` | A feed server reads the leader and a follower, publishes the first copy, compares the second, and replaces a source that is 250 ms behind |
| Snapshots | `replica/src/feed_server/snapshots.rs` | One linearizable read at a follower for all that wait, then `QueryAfter` at an observer. The stream must have that very block |
| Clients | `client/src/feed_servers.rs` | Prefer a feed server, and ask the replicas nothing while its marks stay prompt |

A feed server's connection moves to the replica's encoding thread once it has proved its identity, so its events wait behind no order. That was reasoned, and not timed by itself.

**Deleted:** replays from records and their scheduler, [early credits](early-credits.md), the client's race and spare connections, and the leader's half speed for a lagging follower.

## Measured

All on one machine with 32 threads of an AMD EPYC. `6ce8c1c8` has the hub on the replicas, with the race, early credits and the leader's half speed. `fe9b87a8` has feed servers and none of those.
Both have observers, and save every second. They ran alternately, by `bench/time-drill.sh cascade 10 38`. Every audit was clean.

| Full-size `cascade` | Feeds from followers' memory | Feed servers |
| --- | --- | --- |
| Lock to credit, p99, ms | 123; 124; 128 | 125; 119; 100 |
| The same, median | 20.6; 18.6; 21.6 | 17.2; 20.6; 17.5 |
| From the proof's block to the feed, mean, ms | 14.9; 13.6; 16.2 | 13.5; 14.2; 12.1 |
| Orders served, % | 95.2; 98.1; 98.5 | 98.2; 97.0; 99.1 |
| Cores of the venue's replicas | 11.2; 11.2; 11.3 | 10.9; 10.8; 10.7 |
| Cores of both feed servers | | 0.3; 0.3; 0.3 |
| Cores of the load | 5.0; 5.0; 5.1 | 4.7; 4.8; 4.7 |

**The extra hop costs nothing that shows, and the p99 gains nothing that shows either:** the ranges overlap. The leader's `feeds` thread took 0.14 of a core with two readers, against 0.08 with none.

**The collapse is gone in both.** With 150,000 orders a second, each follower's feed threads beside three busy processes, and two followers paused for 1.5 s, the worst second's
credit p99 from 7 s after the pause was 0.07 s with the hub alone, and 0.05 s with feed servers. It had been 7.8 s, on a shared machine. Each is one run. So the hub cured it, and feed servers add that a replica's cost is fixed.

**Which replicas to read.** In one more run of the crash, `bench/sources.py` in `fe9b87a8` had a feed server read all five, and timed each copy of 8,306 blocks from the block's cut.

| Sources | Median, ms | p90 | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| One follower | 6.5 | 28.6 | 108 | 161 |
| Two followers | 5.9 | 20.7 | 75 | 113 |
| The leader | 5.9 | 21.6 | 63 | 100 |
| **The leader and a follower** | **5.7** | **19.2** | **58** | **95** |
| The leader and two | 5.5 | 17.9 | 54 | 92 |
| All five | 5.4 | 16.3 | 50 | 85 |

A third source would gain 4 ms at p99 for half as much again of the copying. Even the quickest of five takes 50 ms, so **what binds is the commit and the wait for execution,** and no longer the choice of a replica.

**The hub alone,** by `cargo bench --bench feeds`, with a million feeds and 1.5 million events a second. It is one run, without sockets.

| Work | Cost |
| --- | --- |
| Encoding, on each replica | 87 ns and 96 bytes an event |
| Sending to the feeds | 98 ns an event |
| Resuming all million from 1 s back | 1.8 s, in steps of up to 0.5 ms |
| The same from 9 s back | 5.5 s, in steps of up to 0.6 ms |

## Rejected, and what failed

| Option | Why |
| --- | --- |
| Linking each event to its topic's last | Reasoned: every replica would update a map of a million topics for each event, subscribers or not. Passes over a slice need no index, and cost nothing until a feed starts |
| Slices of events in their block's order | A prototype took 23 ns an event, on other data. Grouping by topic costs the replica more, but no hub then decodes, and a replay skips a busy account's update in one step |
| A slice of its own for markets | Its replay would scan every book. It helps only readers of a range of slices, and there are none yet |
| Replays of any size | A slice's 4,000 feeds went live in one step of 10 ms, on a busy machine. With the bound of 512, a million feeds need eight passes |
| Refilling the window at every start | Five replicas would read 10 s of records just as they restart. A hub fetches them only when a feed resumes from before its start |
| 65,536 feeds on a replica | It would turn the loss of both feed servers into refusals. Direct feeds keep their limit |
| Deleting the client's cost of moving | Collateral ledgers' feeds still use followers, and a move still costs the client a call for each feed. Not measured again |

An attempt to time the loss of a feed server in `cascade` gave nothing: the drill printed no second after the kill. It has no event for that, and takes a process's death for a failure.

## What is left

1. Give the drill events for feed servers, and time the return of a lost one's subscribers. Run `worst-day` through gateways, and on separate machines.
2. The simulator runs no feed server and reads no feed. Add a reader that is checked against the records, under restores too. The checker's own cluster starts none either.
3. A gateway still decodes each update, and holds a task for each topic. A topic's later readers, and conflated feeds, get their snapshots from a follower.
4. A feed server is one thread, and at most four may be listed. It does not pass `Events` on, and subscribers are not spread again when one returns.
5. Every replica holds 10 s of events, which is 1.4 GB at 1.5 million a second. LZ4 on older blocks cut 80 bytes an event to 31 in a prototype.
