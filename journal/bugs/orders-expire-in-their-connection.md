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

**Left.** The wait is bounded at over a second, and not at the 60 ms of lasting overload, and cancels share it. The thread itself [must do less](../path-of-a-lock.md).

**Test.** The one in `replica/src/serve/backlog.rs` covers the detection. No test yet fills the thread of a running leader.
