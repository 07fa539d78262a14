# Commands in the order sent

## The problem

A maker sends an order and then its cancel, and cannot wait a round trip between them. The Python client sent each as an HTTP request
of its own, and a cancel ran first 33 times in 300. The binary stream never reordered them.

## Options

| Option | Why not |
| --- | --- |
| One HTTP command at a time | It costs a round trip each. It remains for a gateway of 0.2.0, and for a proxy that passes no WebSocket |
| The binary stream in Python | It needs a second decoder for every view and event, and a browser cannot use it |
| A sequence number in each command | It changes the signed bytes, and one lost command would block all later ones |
| **Commands on the feeds' WebSocket** | Chosen. The gateway gives them the stream's order and limits |

Only the first and the last were built.

## What a socket alone did not fix

- **Calls read before they sign.** One that refreshed the clock or the listings was passed by one that did not need to. So a call takes
  its place when it begins (`calls.py`). A hung read would then hold up a cancel, so it loses its place after half of the cancel's deadline, and is never sent.
- **Resends.** If each command retried by itself, a broken socket would shuffle them. One task for each ledger resends them together (`outbox.py`).
- **Shedding.** An overloaded gateway sheds an order and takes its cancel. Sending the order again would leave it open, so it fails.
- **CCXT's asyncio class** runs each call on a thread, so it takes the call's place before the thread starts.
- **A feed that nobody reads** would block the shared socket. The socket is always read, and a feed with 4 MiB unread unsubscribes, and resumes later.

A gateway of 0.2.0 calls a command on its socket malformed, with no id. So the handshake's subprotocol says whether a socket takes commands.

## Measured

A client sent 3,000 orders and their cancels without waiting. A quarter of the way through, its gateway was killed in one run and paused in another.
Both times all 6,000 ran at the second gateway or before, and no order stayed open.

`python/bench.py` ran with both clients at the same time against one debug build, three times, on 32 cores with a load average of 130.
Only the comparison means anything. The table has each run's median, in milliseconds.

| Call | 0.2.0, by HTTP | On the socket |
| --- | --- | --- |
| One order | 8.0, 9.0, 7.3 | 7.6, 9.0, 7.2 |
| One order, 64 at once | 31, 39, 48 | 29, 33, 40 |
| 100 orders in a call | 9.8, 19, 17 | 10.2, 25, 25 |

The new client used 12% less processor time. Its batches were slower, and the cause was not traced. Run in turn, as the load changed, its single
orders were slower too: 6.5, 7.9 and 4.5 ms, against 4.5, 4.9 and 4.1.
