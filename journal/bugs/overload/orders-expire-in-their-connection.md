# Orders expired in their connection

**Fault.** In `cascade` on a slow host, 2.2 million orders were refused as `deadline_passed`, and only 1,330 as `overloaded`. The leader's own thread was full, so
the queue formed in the connections, ahead of the leader's queues, which count a wait only from admission. Once it was longer than the 3 s deadline, nearly every
order arrived expired. Each was still checked and logged, since it might have been a resend, so the queue never drained.

**Fix.** A connection that has not been empty for a second has its new orders refused as they are read, until it is empty. Cancels and closes are not refused there.

It was reproduced with 60,000 orders a second for 20 s, and each venue replica's main thread pinned to a core beside two busy loops. These are single runs.

| | Before | After |
| --- | --- | --- |
| Served, % | 41.4 | 75.0 |
| Orders a second, in the last half | 9,000 to 16,000 | 37,000 to 49,000 |
| `order_p99` and `cancel_p99`, s | 6.8 and 5.2 | 1.5 and 1.5 |
| `deadline_passed` and `overloaded` | 702,695 and 21 | 0 and 300,113 |

**A review found three faults in that fix.** It took a connection for empty only if a read had to wait, which a busy thread that keeps up may never do. It now asks whether a read took all that had come.
The limit stayed at a second in lasting overload, and now falls to 40 ms. And up to 16,000 more commands waited between the connection and the leader's queues, where nothing counted their wait.
A wait now counts from the read, and the leader admits more at a time the more there are. The thread itself [does less](../../the-leaders-thread.md).

**Test.** The one in `replica/src/serve/backlog.rs` covers the detection. No test yet fills the thread of a running leader.
