# Where a gateway's time went

`cargo bench --bench gateway` times commands, queries, history and feeds at a small and a large size: straight to a
replica, on the gateway's stream, and over HTTP. It ran on a shared 32-core machine whose load average was between 50 and
90, once before and once after, so its rates and latencies said little. The gateway's own CPU time for each call was steadier.

The widest gap was a large answer as JSON: a book of 960 levels cost 533 µs over HTTP and 32 µs on the stream. Such an
answer is nearly all decimals, and each was written with 128-bit divisions and two heap strings. They are now written in a
buffer on the stack.

| Gateway CPU for each call, µs | Before (8d1caa2) | After |
| --- | --- | --- |
| Book of 960 levels, 128 callers | 533 | 281 |
| Account of 960 orders, 128 callers | 1,105 | 809 |
| Statement of 100,000 fills | 597,500 | 351,667 |
| The same book on the stream, which did not change | 32 | 38 |

JSON still costs seven or eight times what the stream does for a large answer. Reading is the next gap: a command of 99
orders took 1,770 µs over HTTP and 366 µs on the stream, and its text is parsed twice to hold it to the schema.

## Through the Python client

`python/bench.py` against `tidewater up` at `bd0d753`, in one run on a 32-core machine with a load average of 10:

| Call | Calls a second | p50, ms | p99, ms |
| --- | --- | --- | --- |
| One order | 283 | 3.5 | 5.8 |
| One order, 64 at once | 3,691 | 16 | 33 |
| 100 orders to a call | 158 | 6.2 | 13 |
| One order, until its feed update | 307 | 3.1 | 5.6 |
| A lock, until its credit | 82 | 11 | 38 |
| An account with no orders | 562 | 1.7 | 3.1 |
| An account with 8,200 orders | 5 | 194 | 269 |

The last is the widest gap. The guess was the dictionaries between the text and the models, but validating straight from
the text gave 172 ms, which is within the noise, so it was not kept. `margin` and the paged lists avoid that read.

## At full size

With 22,500 traders on each of eight gateways, one took 0.6 to 0.8 cores for 10,000 commands a second and their feeds. A quarter of that is
checking signatures, and about a fifth waking threads. Two things were wasted:

| Waste | Change | Before | After |
| --- | --- | --- | --- |
| Each subscriber's future had room for two rare queries | They are boxed | 560 to 575 MB | 385 to 395 MB |
| A topic woke once a second for five seconds after each update, to trim its log | It wakes once | 5 to 7% of the runtime's threads | Under 2% |

The fall in memory includes the client's smaller calls. A version 1 client had every answer decoded and encoded again, and now each step of a feed is
encoded once for each dialect. That was not timed.
