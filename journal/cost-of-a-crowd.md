# What a crowd costs gateways, feed servers and replicas

## A gateway's topics

With 27,000 traders on shared connections, over 45% of a gateway's time went to topics that had nothing to say. Each had a task, a queue and a timer, and woke once a second to look at its mark.
Each update was also decoded and encoded again.

One task for each ledger now reads all topics (`client/src/multiplexer.rs`, `gateway/src/feed/inlet.rs`). It reads only an update's heading, and visits each topic once a second.
A topic's later readers get their snapshots through the feed server, and so from an observer.

A Rust client with a few feeds asks a gateway for a mark every 2.5 s, where it asked every second. It probes as soon as one is late, so it still leaves a silent gateway in time to resume.

## Moving feeds

In `worst-day` on separate machines, one feed server shared a machine with an observer and lost up to 2 of its 8 threads to other tenants. It fell 250 ms behind, and its 444,000 feeds moved.
That took 12 s with the other's thread full, and credits showed up to 10 s late. The hub alone resumes a million feeds in 1.8 s.

The server took about 60 calls between two steps of a replay. So feeds trickled in, each pass over a slice served few of them, and each pass grew longer as they waited.

- While calls arrive in bulk, replays get one turn in eight.
- A feed server notes the last block of each topic's hash. A feed that has been quiet needs no replay.
- A connection waits longer before it leaves, the more feeds it has.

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
