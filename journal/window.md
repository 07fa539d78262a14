# A window on work, and a thread for connections

**Problem.** In `cascade` on a slow host, the lock p99 was 290 to 1,040 ms, nearly all between the proof's block and the feed.
The suspect was a follower outside the quorum.

## The trace

Each venue replica logged the moments at which every block was cut, logged, committed, checked, executed and fed, and the kernel's
`schedstat` gave each thread's time running and runnable. All runs are `cascade` at full size on a slow host with 32 cores and no IFMA, one for
each row, with clean audits. Each row had another host and more of the other speed work, so **no row shows a change's own gain**.
Runs marked * were built without link-time optimisation, which makes them slower.

| Code | Lock p99; p50, ms | Served, % | Slowest seizure, s | What bound |
| --- | --- | --- | --- | --- |
| Blocks that grow to 24 ms (`10f7a96`)* | 1,221; 230 | 80 | 3.4 | Blocks waited for execution at **all five** replicas: p99 of 495 ms at the leader, and 477 to 1,261 at followers |
| A window (`122f908`)* | 12,650; 705 | 54 | 17.7 | Blocks waited 720 ms (p99) to enter the leader's own log |
| The same, with background threads at `SCHED_IDLE`, and freed memory kept* | 1,737; 140 | 68 | 3.2 | The same, 320 ms |
| And with wider gaps* | 522; 117 | 75 | 4.7 | The same, 390 ms |
| A thread for connections (`97c91c1`), with `SCHED_IDLE`* | 211; 45 | 68 | 7.2 | That wait fell to 5 ms. Processors |
| And short scheduler slices* | 260; 55 | 65 | 9.1 | Processors, of which the host took 2.3 |
| `dcccee8`, with `SCHED_IDLE` and cheaper senders | 129; 40 | 98.8 | 7.6 | Cutting at 0.7 of full speed for a follower that lags |
| The same, with replicas' main threads at niceness -10 instead | 185; 26 | 98.9 | 4.6 | The same. Senders waited instead |
| `836628d`, at 0.7 and at 0.9 of full speed for such a follower | 297; 56 and 291; 41 | 72 and 93 | 7.7 and 6.4 | The same, without the cheaper senders or the kept memory |
| `37eff3f`, with huge pages, background work at weight 3 | 186; 26 | 93 | 2.5 | A queue of 4 ms left execution idle after each stall |
| A queue that grows to 20 ms under pressure, weight 2 (`af39afc`) | 236; 70 | 100 | 3.2 | That host's commits took 24 ms (p50), where the others' took 4 to 9 |
| **And late blocks make up for their lateness (`4834b62`): kept** | 144; 30 | 100 | 2.6 | Followers' waits for execution, of 91 to 228 ms (p99), against the leader's 56 |

`steady` on `37eff3f` had a lock p99 of 21.6 ms, a p50 of 9.7, and an order p99 of 17.3.

**The suspect was a small part.** The machine is full: 26 to 28 of its 32 cores are busy, and the thread of execution is runnable but not running
for a fifth as long as it runs. The leader's one runtime thread was running or runnable all the time. A proposal needs several turns of that runtime,
one block at a time, so short blocks queued behind the connections' tasks. That, and not a block's fixed cost, is why the first governor needed long blocks.
A block's own execution fitted to 230 to 520 µs in most runs before the engine's work, and to under 100 after it. The senders' reading of feeds was not traced apart:
the senders too wait for a processor for over a third as long as they run.

## Choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What is bounded | The work that is cut and not executed | The gaps, by a reported wait. A report is as old as the wait in it, so the model's waits reached a second |
| What followers report | The stamp of their newest executed block. The clock's round trip gives their distance | Their own wait, which a stalled follower cannot report |
| A follower outside the quorum | It is waited for while the leader has room for orders | Always, at a fixed pace: orders were refused. Never: its feeds are late although there is time to spare |
| Connections | A second runtime thread, at the venue only | A work-stealing runtime, in which replication would still queue behind connections. Not built |
| Threads' priorities | Unchanged | `SCHED_IDLE`, short slices and negative niceness. None resolved a gain, and the first may hold a file system's locks while starved |
| A flood through a gateway | The gateway shares its room between connections | Sharing by signer at the leader. Keys cost nothing |

## The limit that binds

In the crash's last 20 s, execution needs about 70% of a slow core at the leader, copying rows for cuts 6% more, and it waits for a processor for 15%.
Followers' speeds differ by up to a factor of two for some tenths of a second at a time, probably as a core's other hardware thread comes and goes.
So either orders are refused or some follower's feeds run 100 to 200 ms late, and the governor chooses the second. The goal of 30 ms needs fewer busy cores. In three of five replicas' longest waits, copying rows took a sixth to two fifths of the time.
The leader's two runtime threads still take over a core between them at 40,000 orders/s, much of it for wake-ups and small reads.
