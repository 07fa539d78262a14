# What slow readers cost a gateway

## The problem

Two hundred readers who asked for an account of 21 MB, and did not read it, added 4 GiB to a gateway. Limits were by
connection, and one answer may pass them. A crowd that paged the same account also held up every other query.

## What was tried

Each figure is the growth of a debug build with 200 such readers.

| Change | HTTP | WebSocket |
| --- | --- | --- |
| One bound of 128 MiB on large answers that wait, sent in small pieces | 562 MiB | 128 MiB |
| Also find room before writing the JSON, and ask once at a time for the same long list | 142 MiB | 49 MiB |

The first left the answers that were being written side by side, and were then refused.

Pieces matter for prompt readers too: hyper and tungstenite each keep a buffer as large as the largest message that they
were given. axum's WebSocket cannot send fragments, so the gateway uses tungstenite directly.

A full bound could refuse newcomers or cut old readers off. Refusing alone lets a few slow readers shut everyone out, and
cutting alone lets a burst of prompt readers cut each other off. So a reader has 5 s, and after that it makes way.

Sharing a linearizable answer is sound if it was asked for after the caller arrived. With that, a quiet trader's read beside
128 readers of one account of 100,000 orders took 2.5 ms at the median. A page still costs the follower its whole account.

## Feeds that lost their place

Blocks kept for resuming were aged by stamp, so the first block after a stop of 20 s evicted them all. They are now aged by
height, which stands still with the ledger. At a peak, the 262,144 events in memory can last only about a second. Ten seconds
of them would take hundreds of megabytes on every replica, so the rest are replayed from the records.
