# Review of the infrastructure

`host`, `store`, `consensus`, `replica`, `client`, `relay`, `gateway`, `api` and the command line were read by
a model that wrote none of them, against what they rely on and against every "must" of replication and links.

## Faults, each shown by a test that failed before its fix

| Fault | Why nothing had caught it | Fix | Test |
| --- | --- | --- | --- |
| **A saved block could be lost (P1).** The witness was named after the data folder. A replica that moved to another folder and later went back found the first witness intact, passed as sound, and helped elect a leader without the block. So did one started in another replica's folder | Every old disk in the tests and the simulator was restored *in place* | A witness names its replica, and a start removes that replica's other witnesses | `going_back_to_an_earlier_folder_is_an_old_disk`, `another_replicas_folder_is_an_old_disk` |
| **Writes after an override could be overwritten.** The overriding replicas reused terms that the absent ones held. The runbook said to empty the absent folders, and nothing else stood in the way | The test never brought the absent replicas back | An override skips a million terms | `replicas_that_an_override_went_without_cannot_undo_what_followed_it` |
| **Ten idle connections shut every relay out of a replica (P5).** Dynamic thresholds leave a fifth of what is free to the next connection, and a fifth of a fifth soon rounds to nothing | The unit test had three greedy connections | Each connection is assured one stream, some feeds and one run of unsent bytes | `connections_that_hoard_streams_and_feeds_leave_a_newcomer_its_own` |
| **A relay could wait for ever (P5)** on a follower that hears only its leader. It executes every block, so it looks well, and it has two signatures of three | "Keeping up" was judged by blocks, and proofs need certificates | Every lane has a beat, and a reader leaves after two missed ones | `a_relay_leaves_a_follower_that_keeps_up_but_gathers_no_signatures` |
| A run lost on the ordinary lane waited for the next message | Its test had been moved to the lane that has beats | The same beat | `proofs_that_are_lost_or_damaged_on_the_way_are_fetched_again`, now on all three lanes and within 2 s |
| The metrics port kept any number of idle connections, and a replica without file descriptors cannot make a log segment | The docs said to firewall it | 64 connections, 10 s each | `idle_connections_to_the_metrics_port_are_not_kept` |

Naming the witness folder after the replica would have been shorter. The label won because the witness's path is
documented, and tools that clear witnesses depend on it.

## Defaults changed, and loose ends

These were found by reading, and their tests were written with the fix.

- `tidewater oracle --key …` reported a random walk to any venue. It now needs `--walk`, `--still` or `--replay`.
- The Python client spoke plain HTTP to any host and followed redirects. A forged refusal makes a trader sign again, so
  it now needs HTTPS off loopback, as the command line does. There, `localhost:1@elsewhere` passed for loopback.
- One connection to a gateway could take all 256 connections meant for relays. It may now have four streams, and
  readers of records have a pool of their own.
- The client rereads a ledger's clock every five minutes, and reads records from a follower when one has them.
- "Where is my collateral?" tells locks from releases, and shows payouts. Amounts alone cannot separate them, so it
  reads the unacknowledged messages in each outbox, which adds no replicated state. A first version read all ledgers
  at once; a lock that landed and was pruned between the reads would have shown as a release. The venue is now read second.
- Orders, claims and liens have paged routes. The gateway cuts each page from the whole list, so a page of a very large
  account costs a replica as much as the account does.
- `up` rotates its logs. Its tests repeat a command that is refused as `link_stale` or `prices_stale`, and no other.

## Read, and found sound

| Relied on | What was checked |
| --- | --- |
| `openraft`'s network | Responses may be fewer than requests, so leaving a commit's announcement unanswered is allowed. Its queue credits a response with the *earliest* request that ends at that entry, so no read barrier is confirmed early. We do not enforce `soft_ttl`: a dead connection fails after 3 s, and a follower with a stuck disk was thought to hold only its own window, [wrongly](independent-check.md#a-third-reading) |
| `openraft`'s storage | Entries are readable when `append` returns, and the callback follows the sync and the witness. The commit index is not saved, which its docs allow if reads wait; linearizable ones do, and `committed` ones are documented as possibly old |
| Ed25519 | One library and ZIP-215, alone and in batches. Batch weights come from the system's generator, never the simulator's seed |
| RFC 6962 | Leaf and node prefixes, the empty root, and a boundary whose shape the sizes alone decide |
| Sync and rename | Files are synced before a rename and folders after it. A failed sync is never retried, and the last write is rewritten at start-up |
| Clocks | Stamps and pacing use the boot-time clock. Timers, which stop in sleep, decide only liveness |
| TLS and WebSocket | TLS 1.3 with pinned keys, no resumption, and the handshake's signature checked on both sides. Writers flush after queueing. Sockets have bounded messages and a write timeout |

## Tests that their authors had changed

| Test | Verdict |
| --- | --- |
| The simulator's clock steps, after seed 236 | A narrower fault, and rightly: no ledger can see most of its clocks step back by more than the window. One venue clock and all others still step by an hour. The protocol's page did not state that assumption, and now does |
| Demo chapter 5, on SOL | As strict: still 100 acknowledged and 100 on the book |
| The late seizure, by a breach | As strict on the pool, but it had lost its check of the trader's side. Added back |
| Order ids in the command line's test | As strict: exact text, with one id spent on a refused order |
| The lost proof's lane | **Weaker**, and it hid a fault. See above |
| `a_reader_that_stops_…` | As strict: every sequence number, a snapshot, and the last order are all still required |
| The planted-bug rehearsal | Stricter: two bugs that had nothing to act on now do |
| The dashboard's fill text | **Weaker**: it had dropped the size. It now checks that the closing fills add up to the position, and that the page shows the last one |
| The rewind, with a restarted relay | As strict: the restart forces the freeze that the test is about |
| The override, on a running replica | Stricter: it also checks the refusal on a stopped one |
| The added round trip, in `faults` | Stricter: an exact time instead of a difference |

## Left as limits, and stated in the docs

- A witness cannot know that its replica has run on another *machine*.
- After a restore block numbers go back, and a resumed feed or an old history cannot tell.
- The public can fill a gateway, so one relay should reach the replicas directly.
- A gateway that lies can have a command signed, and so run, twice.

One more was fixed afterwards: a resend of the command that replaced a ledger's operators was refused as `quorum_short`,
although its first copy ran. The first fix let any command with three signers into the log, and the audit objected at
once: a short quorum then got a receipt, which is final, and the same command ran later with more signatures. Now the ledger
remembers its previous operators, and only their quorum reaches the receipts, as ordinary traffic.
