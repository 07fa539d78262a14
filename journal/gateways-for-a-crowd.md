# Gateways for a crowd

## The problem

On one core, 2,000 readers of a busy book delayed every order by about two seconds. Each update woke all their tasks. The runtime
runs tasks in order, so a command waited for a whole round of writes at each step: its read, its signature check and its receipt.

The figures are from `cargo bench --bench gateway -- crowd`. The gateway was a release build without LTO, and the cluster and readers were
debug builds. The machine was a shared 32-thread AMD EPYC with a load average of 30 to 220, and others used the gateway's core too.
With only 100 readers, an order's p99 ranged from 22 to 74 ms between runs, so small differences mean nothing.

## Commands first

| Option | Verdict |
| --- | --- |
| Feeds on a second runtime of lower priority | Not built. One socket carries both feeds and commands |
| A semaphore before each write | Not built. All 10,000 tasks would still be woken, only to queue |
| A waker that queues the connection, and one task that wakes eight for each thread and yields | **Chosen** (`pacer.rs`) |

With 2,000 readers of the full book, three alternating runs gave these times for an order, as p50 / p99 in ms.

| Before (374d443b) | After |
| --- | --- |
| 2,142 / 2,313 | 8 / 16 |
| 2,817 / 2,820 | 12 / 25 |
| 2,476 / 2,895 | 7 / 14 |

The price is 15 to 21% fewer bytes for those readers. They are seconds behind either way, since they want twice what a core can write.
Given four cores, the gateway used 2.4 and sent 10,000 `depth` readers 9.1 snapshots a second, so the one queue does not confine it to one thread.

A turn was first 32 messages, and orders then took 5 / 11 ms. By arithmetic, a `book` reader beside 10,000 others would get 100 of its 335 updates a second.
So it is 128.

## The conflated book

| Option | Verdict |
| --- | --- |
| Merged changes | Not built. On a busy book most top levels change in 100 ms, and a reader who skips one would need its own merge |
| A copy of each book in the gateway | Not built. It repeats the venue's logic to save ten small queries a second |
| Snapshots from a follower, by the task that already served margins | **Chosen**. Any may be skipped, so all readers share one text |

Only six depths are offered, which bounds the queries and encodings for each market.

With 10,000 readers, two thirds of the core is in the kernel, which on loopback also does the receiver's work. One core does not reach ten snapshots a second.

Clients ask for a mark each second, and each answer was a write of its own, ahead of the queue. It now shares the socket's turn. That gave 2.3 snapshots a second
in two runs before (9f4f28b6), and 2.6 to 4.1 in four after. The run with 4.1, which had a test suite beside it, had an order p99 of 75 ms, and 91 ms over TLS.

## Reconnecting together

The accept loop yields too, so a crowd waits in the kernel's queue. With one connection between yields, 10,000 joined in 3.9 and 9.1 s, and some were reset over TLS.
With two, they join in 2.0 to 3.2 s, and none was reset.

Over TLS they took 15 to 27 s, and about half of the core went to P-384. The first guess was the certificate, but a P-256 one changed nothing. It is the key exchange:
rustls picks P-384 whenever a client supports it, as OpenSSL does. Listing X25519 first (c8f2be6a) changed nothing either, because its server ranks groups
by a fixed order. Clients that offered only X25519 joined in 5.3 to 7.6 s. Dropping P-384 should gain that, but would shut out clients that have nothing else, so it was not done.

**TLS now uses AWS-LC in place of `ring`,** which drops no group and adds post-quantum ones. The program already signed with it. In three alternating runs, 10,000 clients joined in
7.6, 7.4 and 8.5 s, against 21.4, 19.5 and 17.6 s. Those clients offer X25519 with ML-KEM. A crowd with only the older groups was not run, but this is the server's median time for one handshake, in memory:

| Library | Key exchange | Time |
| --- | --- | --- |
| `ring` | P-384 | 729 µs |
| AWS-LC | P-384 | 218 µs |
| AWS-LC | X25519 with ML-KEM | 115 to 175 µs |

## Stopping and readiness

A gateway exited 10 ms after SIGTERM, and over three stops 60 orders ran unanswered. It now drains in 18 to 45 ms, and none does.

- Commands that arrive during the drain are not started or refused. A refusal would invite a resend elsewhere, which could overtake an earlier command still in flight.
- A connection waits a second for its client to close. Closing with unread input sends a reset, which can destroy answers.
- The ports close at once, and do not first serve a failing `/ready`. A refused connection has run nothing, and a successor can bind them.

`/ready` asked every ledger, so one stalled collateral ledger took all gateways out of a load balancer. It now asks only the venue.
