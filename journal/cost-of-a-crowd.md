# What a crowd costs gateways, feed servers and replicas

## A gateway's topics

With 27,000 traders on shared connections, over 45% of a gateway's time went to topics that had nothing to say. Each had a task, a queue and a timer, and woke once a second to look at its mark.
Each update was also decoded and encoded again.

One task for each ledger now reads all topics (`client/src/multiplexer.rs`, `gateway/src/feed/inlet.rs`). It reads only an update's heading, and visits each topic once a second.
A topic's later readers get their snapshots through the feed server, and so from an observer.

With 10,000 traders on connections of their own, and 8,000 orders a second in batches of ten, the gateway's cost fell as below. Each is one run of 15 s, on four busy cores without TLS.

| | Before (`edba49a66`) | After |
| --- | --- | --- |
| Cores, in the program and in the kernel | 0.34; 0.17 | 0.22; 0.11 |
| Memory, MB | 320 | 222 |

That includes the rarer marks. What is left is flat: a third is the kernel, and a sixth is checking signatures, one at a time since each connection's are checked apart.

A Rust client with a few feeds asks a gateway for a mark every 2.5 s, where it asked every second. It probes as soon as one is late, so it still leaves a silent gateway in time to resume.

## Moving feeds

In `worst-day` on separate machines, one feed server shared a machine with an observer and lost up to 2 of its 8 threads to other tenants. It fell 250 ms behind, and its 444,000 feeds moved.
That took 12 s with the other's thread full, and credits showed up to 10 s late. The hub alone resumes a million feeds in 1.8 s.

The server took about 60 calls between two steps of a replay. So feeds trickled in, each pass over a slice served few of them, and each pass grew longer as they waited.

- While calls arrive in bulk, replays get one turn in eight.
- A feed server notes the last block of each topic's hash. A feed that has been quiet needs no replay.
- A connection waits longer before it leaves a server that still sends, the more feeds it has.
- A feed server spreads its connections over four threads, four at a time. Each has a hub, and they share the blocks' bytes.

On four busy cores, with few events, a moved feed cost the server 5.6 µs before and 4.2 after, in one run each. Most of that is now the hub's maps.

Keeping the old connection until the new one has caught up was not built. It does nothing when a server dies.

## A replica's window

Every replica kept 10 s of events: 600 MB in `cascade`, and 1.4 GB in `worst-day`.

| Option | Verdict |
| --- | --- |
| LZ4 on older blocks | In a prototype it left 39% of the bytes, for 148 ns an event on every replica |
| Keeping a second of events unencoded, on a follower that nobody reads | Reasoned: it saves under 0.1 of a core on two replicas, and doubles what is kept |
| **Keeping 1 s while a replica has no feeds, and refilling from an observer** | Chosen. A restarted replica already refilled that way |

A replica also keeps whatever a feed server that reads it has yet to take. It keeps all 10 s if no feed server or no observer is listed.
If every feed server and every observer is down at once, a busy ledger's feeds that are over a second behind get snapshots.

In one full-size `cascade` at `cbb258ffd`, the venue's replicas held 1.3 to 1.5 GB, where they had held 2.5. Other changes are in that too. The feed servers held 1.3 and 1.4 GB.
One of them was killed at second 38, and the credit p99 of the next two seconds was 53 and 47 ms, against 44 before. How many feeds it had was not recorded.

## What is left

- A replica is still far over its goal of 800 MB, and feed servers keep their window uncompressed. No move of `worst-day`'s size has been timed.
- Every replica still encodes every event, at 87 ns each, whether or not anyone reads it.
- Conflated feeds ask a follower, once a second for each account. That does not scale by adding gateways.
- A Rust client knows one gateway, so no drill loses one. The return of a lost gateway's clients has not been timed.
