# What a small block costs

A block costs five processes their wake-ups whatever it holds, and that limits how soon a leader can afford to cut
one for a lock. On a fast host a replica spent 830 µs on a small block. A bare replica, with one thread, TLS, `fdatasync`
and two signature operations, spent 235 to 305. The aim was under 550.

**The changes below took off a fifth, and that misses the aim:** 955 became 776 µs on a slow host without IFMA.
The fast host was not measured again. The same share of its 830 would be 675, or about 640 with fat LTO.

[Later work](replica-roofline.md) took off 3% more, and has each role's roofline.

## Each change by itself

`bench/blocks.py`, with 500 orders and 500 lien operations a second, on a quiet slow host. Commit 053acb0 has every
change behind a switch, the losers too. Costs are the mean over five replicas, in three runs, and include serving
clients and three relays. The venue cut 500 blocks a second and the collateral ledger 200. Followers still checked every signature.

| Change | Venue, µs | Wake-ups | Collateral, µs | Wake-ups | Kept |
| --- | --- | --- | --- | --- | --- |
| None | 965, 880, 1020 | 12.0 | 1553, 1423, 1666 | 16.4 | |
| Execute short blocks inline | 842, 813, 1046 | 9.5 | 1417, 1360, 1739 | 13.8 | Yes |
| Check small blocks inline | 891, 821, 1032 | 11.0 | 1479, 1343, 1720 | 15.2 | Yes |
| Signatures to the leader | 932, 834, 996 | 11.7 | 1438, 1276, 1534 | 15.6 | Yes |
| Light records every 50 ms | 932, 873, 901 | 11.7 | 1506, 1419, 1465 | 15.3 | At 25 ms, so that readers wait less |
| No heartbeat after a recent append | 974, 887, 991 | 11.9 | 1583, 1436, 1602 | 16.2 | No |
| Those kept, together | 782, 772, 775 | 8.1 | 1231, 1202, 1229 | 10.7 | |

The host drifted by more than any one gain, so only the wake-ups and the last row are firm. In that row the venue's
leader took 1,190 µs and a follower 675. No variant moved a lock's latency, which was 9 to 10 ms at the median:
5 ms of that was waiting for the two blocks to be cut.

Three more showed no gain at 30,000 orders/s, in one or two runs on busy cores, and were dropped: a 64 KiB read buffer
under TLS, polling the sockets every 5 tasks instead of 61, and openraft's `broadcast_submitted_on_append`.

Fat LTO gained 3 to 8% on the released code and triples the build, so it is the `production` profile, which packages use.

## Who gathers signatures

Sending every signature to every replica took 20 messages a block. Sending them only to the leader takes 4, but
leaves a relay or gateway that reads from a follower a `pace` behind. Letting the leader's certificate ride on the next
append leaves it a block behind, which is a `pace` when the ledger is quiet. So a follower that has readers asks for the
signatures, and relays read from the leader by default. Relays could share one follower instead, but a pause of that one would
stall them all, whereas a pause of the leader stalls the ledger anyway.

## Two changes without a figure

- Inline execution at first ran before the leader's commit notices were written, which put the leader's execution
  in front of the followers'. It now lets ready tasks go first. Six runs on saturated cores could not resolve the gain.
- Five replicas reach the end of a log segment at the same block, and each then wrote 32 MiB of zeros at once. They now
  fill in step with the log. The bytes are the same. The one disk at hand was too busy to show the effect on a sync's tail.

## What binds

A follower makes 13 system calls and wakes 6.5 times for a block: for the append, for the log's thread, twice inside
`fdatasync`, for the acknowledgement, and for the commit notice. These are rough shares of a collateral replica's profile, on a
busy host and without LTO.

| Part | Follower, % | Leader, % |
| --- | --- | --- |
| The log's thread: write, sync and witness | 21 | 11 |
| Sending, which includes waking the receiver's core | 2 | 20 |
| Receiving, polling and other kernel work | 16 | 17 |
| Signatures, mostly those of certificates on a follower | 17 | 9 |
| tokio, futures and openraft | 13 | 14 |
| Allocation and copying | 11 | 9 |
| Ledger, TLS, records and the rest | 20 | 20 |

No function of ours takes 1%. Each wake-up starts on a core with cold caches, so on that host a command executes in 85 µs
in a block of its own, and in 11 among ninety. What is left to remove each costs something else:

- **The log's thread.** Syncing on the runtime's thread saved 120 µs in a prototype, but raised the p99, and a slow disk would stop heartbeats.
- **The commit notice.** If it rode on the next append, certificates and feeds would be a block late. Sending it to only two
  followers would make a certificate wait for both, where it now takes the quickest two of four.
- **Answers to relays.** Each of three relays delivers each proof and gets a cursor back, which is up to six of a leader's
  sends for a block. Delaying them would stall a relay that waits for each, so it needs a delivery that asks for no answer.
- **The witness** is one write to memory-backed storage, under 2% with the log's own write. It stays.

## An idle cluster

`tidewater up` took 0.76 of a core before and 0.72 after on the busy host, against a goal of 0.25. Its 20 replicas wake
3,400 times a second, for a block every `pace`, a heartbeat every 50 ms, and the clock's poll. Leaving out heartbeats after
an append saved 8% of the wake-ups and no time, and leaves a stalled leader less margin. The goal needs a longer `pace`.
