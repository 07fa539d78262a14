# The interfaces' figures in versions 1 and 2

These have not been measured under version 3 of the rules. [The commands](../docs/testing.md#timing-each-interface) still run.

Each figure is the median of three runs, with the worst in brackets. They are of commit `5c89f01`, which runs version 1 of the rules. One virtual machine
with 32 threads ran the cluster and the callers, while its host was busy.

## Calls

`cargo bench --bench gateway` runs the venue, one collateral ledger and a gateway, under audit. Each caller waits for its
answer before it asks again, for two seconds. Every call must succeed, and each caller's last answer is checked.

With one caller, the p50 in milliseconds:

| Call | Straight to a replica | A gateway's binary stream | HTTP |
| --- | --- | --- | --- |
| One order and a cancel | 1.6 (1.7) | 2.0 (2.0) | 1.9 (2.0) |
| 99 orders and a cancel | 1.7 (1.9) | 2.3 (2.3) | 3.2 (3.4) |
| Margin | 0.45 (0.50) | 0.85 (0.92) | 0.90 (0.91) |
| Margin, as committed | 0.31 (0.31) | 0.47 (0.50) | 0.49 (0.50) |
| A book of 960 levels | 0.51 (0.57) | 0.89 (0.94) | 1.2 (1.2) |
| An account of 960 orders | 0.61 (0.62) | 1.1 (1.1) | 1.9 (2.1) |
| Where my collateral is |  |  | 1.9 (2.2) |
| A page of a history of 100 fills |  |  | 0.66 (0.80) |
| A page of a history of 100,000 fills |  |  | 1.0 (1.2) |
| A statement of 100 fills |  |  | 2.8 (3.0) |
| A statement of 100,000 fills |  |  | 487 (524) |

With many, calls a second:

| Call | Callers | Straight to a replica | A gateway's binary stream | HTTP | HTTP's p99, ms |
| --- | --- | --- | --- | --- | --- |
| One order and a cancel | 512 | 76,700 (71,900) | 60,800 (59,000) | 69,500 (69,400) | 13 (13) |
| 99 orders and a cancel | 16 | 3,483 (3,442) | 3,173 (3,104) | 2,856 (2,683) | 9.2 (13) |
| Margin | 128 | 147,900 (147,600) | 83,900 (71,500) | 105,400 (105,300) | 2.0 (2.2) |
| Margin, as committed | 128 | 242,400 (233,500) | 142,300 (138,900) | 138,700 (131,100) | 1.6 (1.7) |
| A book of 960 levels | 128 | 63,200 (46,400) | 37,600 (37,200) | 31,000 (28,200) | 6.4 (7.0) |
| An account of 960 orders | 128 | 22,200 (20,600) | 13,300 (13,000) | 11,100 (10,200) | 19 (22) |
| Where my collateral is | 128 |  |  | 15,900 (15,800) | 10 (13) |
| A page of a history of 100 fills | 128 |  |  | 19,700 (19,100) | 8.4 (9.2) |
| A page of a history of 100,000 fills | 128 |  |  | 21,700 (18,400) | 7.0 (9.1) |

Callers on a stream share one connection, and those on HTTP have one each. JSON costs the gateway 4 times the stream's
processor time for a command of 99 orders, and 9 times for a large answer, so a market maker should use the stream.

## Feeds

In the same benchmark, milliseconds from sending an order until a reader has the book's update. Each reader has its own
connection and two feeds, and takes 6 to 11 kB of the gateway's memory.

| Readers | Binary stream, p50 | p99 | WebSocket, p50 | p99 |
| --- | --- | --- | --- | --- |
| 1 | 1.8 (2.3) | 2.5 (3.7) | 1.9 (2.3) | 2.9 (15) |
| 1,000 | 4.5 (5.8) | 6.1 (8.2) | 4.8 (6.2) | 6.6 (8.4) |
| 15,000 | 27 (35) | 51 (65) | 31 (36) | 61 (69) |

## Python

`python python/bench.py URL tidewater-data/keys/issuer-SALT.key`, against `tidewater up --no-maker`. It checks every answer.

| Call | Calls a second | p50, ms | p99, ms |
| --- | --- | --- | --- |
| An account with no orders | 837 (836) | 1.1 (1.1) | 2.1 (2.1) |
| One order | 360 (351) | 2.7 (2.8) | 4.1 (4.3) |
| One order, 64 at once | 3,464 (2,944) | 18 (21) | 32 (32) |
| 100 orders to a call | 151 (148) | 6.8 (6.8) | 8.1 (8.1) |
| An account with 8,200 orders | 5 (5) | 169 (188) | 264 (286) |
| One order, until its feed update | 407 (296) | 2.4 (3.3) | 3.7 (5.1) |
| A lock, until its credit | 90 (83) | 11 (11) | 45 (47) |

To watch a large account, use `margin` or a feed rather than reading all of it.

## A treasurer's commands

`bench/treasury.py target/release/tidewater --full` gives one owner 50,000 liens, the most that a ledger allows, and 200,000 fills, in a
full-size cluster with no other traffic. It times each command from start to exit, and checks what it prints. These figures are of one run,
under version 2 of the rules, on a 32-thread AMD EPYC.

| Command | Seconds |
| --- | --- |
| `collateral`, with totals | 0.78 |
| `extend --all` | 2.4 |
| `keeper run --once`, renewing every lien | 2.9 |
| The same with nothing to do | 0.37 |
| `pay-debt` | 0.056 |
| `release --all`, which first seizes liens for a debt | 3.4 |
| `explain`, for the latest of those seizures, and for the first | 0.025, 0.024 |
| `statement` | 3.0 |
| `statement --from`, for the last moment | 0.15 |
| `statement --collateral`, whole, and for the last moment | 1.9, 1.5 |
| `proof list` | 5.7 |

The collateral statement skips runs of fills, and what follows its range, but adds up every change to a lien before it. `proof list` reads
those changes too, to find the liens, and then asks for 250 liens' receipts at a time.

In a replay of `cascade` at full size (`cargo bench --bench replay`, under `perf`), with 586,000 seizures, building the figures of breaches
and seizures takes 1.9% of the executing thread's time. That leaves out valuing the account for each seizure.

## Orders, fills and candles in the history

These are of version 2 of the rules, built without link-time optimisation, while other work kept the machine's load between 90 and 160
on its 32 threads. `cargo bench -p tidewater-history -- 5` stores five million orders of 180,000 traders in 64 markets, with 300,000 open.
Two in five trade, and there is a lock for every 20. At 80,000 orders a second, that is 32,000 sides of fills and 4,000 locks. One trader sends
a third of the orders. Only storing is timed, and not fetching or decoding the records. Processor time and bytes are the kernel's counts for
the process, checkpoints included.

| Storing | First million | Third, which starts to save the lists' heads | Fifth |
| --- | --- | --- | --- |
| Orders a second | 145,400 (123,400) | 106,100 (97,300) | 115,000 (108,900) |
| Processor time for each, µs | 6.6 (7.7) | 8.7 (9.7) | 7.9 (9.4) |
| Bytes written for each | 549 (554) | 837 (841) | 752 (757) |
| The longest batch, s | 0.27 (0.32) | 0.63 (1) | 0.18 (0.20) |

The first million is quicker because the orders kept in memory have not reached their limit. In one run of fourteen million, each
from the third on stored 93,000 to 120,000 a second, with no trend. After the fifth the file has 1,158 MB, and
starting after a crash takes 7.3 s (7.4). A history that does fall behind [catches up](../docs/history.md#outages-and-gaps) when the load drops,
and order status waits for it meanwhile. [The journal](history-speed.md) says where the time goes.

| Reading for the busiest trader, who has 667,000 fills and 100,000 open orders | ms |
| --- | --- |
| The oldest order that traded, by its id | 0.60 (8.8) |
| The same by its client id | 0.28 (0.37) |
| 100 finished orders | 0.82 (0.91) |
| The same in one market, and the earliest | 11 (12), and 2.7 (2.8) |
| 100 fills in one market, and the earliest | 12 (12), and 2.7 (3.3) |
| 100 candles of a minute | 0.29 (0.30) |

The next figures are of one run from Python against `tidewater up`, built for tests, with an account of 99,000 open orders. Each is the
median of five or nine calls, with the worst in brackets. The two slow calls read the whole account from the venue.

| Call | ms |
| --- | --- |
| `order_status` by id, and by client id | 5 (51), and 10 (34) |
| `order_status` of an order that does not exist | 95 (146) |
| The first 1,000 of `open_orders` | 142 (201) |
| CCXT's `create_order` and then `fetch_order` | 36 (94) |
| CCXT's `fetch_ticker` | 18 (32) |

## The risk desk

`bench/risk.py` ran once against a full-size cluster with no traffic: 180,000 traders, 2.4 million positions and 64 markets, left by
`tidewater load --duration 3s`. These figures are of version 2 of the rules, built with `--profile quick`, on a 32-thread machine whose load average was about 100.
Each command fetches its own copy of the state, which is about 2.5 s of its time.

| Command | Seconds | Processor seconds | Memory, GB | Accounts that breach |
| --- | --- | --- | --- | --- |
| `risk` | 3.1 | 1.8 | 0.67 | |
| `what-if --markets -12% --dark ferrow=10m` | 3.5 | 2.3 | 0.83 | 0 |
| The same with `-22%` | 5.9 | 4.9 | 0.92 | 28,423 |
| That with `--over 40s --cancel-orders` | 6.6 | 5.6 | 0.92 | 28,428 |
| `what-if --markets -22% --dark ferrow=2h` | 13.7 | 12.2 | 0.98 | 29,199 |
| `what-if --markets -45% --price FERRO=-45%` | 18.0 | 16.3 | 0.94 | 78,898 |
| `operator propose … retire-ledger quillstone`, with its review | 7.1 | 5.3 | 0.92 | 13,138 |

An earlier run, on a busier host, took 5.8, 4.7, 5.6 and 6.3 s for the first four, and 13.9 s for the fall of 45%.

| Also | Seconds |
| --- | --- |
| `GET /v1/risk/accounts`, when the gateway has no copy, and when it has one | 2.5, 0.002 |
| `POST /v1/risk/what-if` with the fall of 12%, when it has one | 0.63 |
| `GET /v1/risk/caps` | 0.005 |
| `oracle --stdin` with 64,000 lines | 0.23 |
| Submitting `add-ledger` | 0.02 |
| From submitting that retirement until no claim on the ledger is left | 38 |

The retirement caused exactly the 13,138 breaches that its review had foretold. The gateway's memory peaked at 0.93 GB. A follower's doubles while it hands
over a copy, from 0.7 to 1.3 GB, and it hands over at most two at once. What a copy costs a follower under traffic has not been timed.

## Start-up, idling and the audit

`bench/processes.py target/release/tidewater` times a default local cluster, and then one of full size that ten seconds at
200,000 orders/s have left. That one has 2.4 million positions, and its records hold 1.1 million commands and over 5 million
fills. Every audit must be whole and clean.

| Seconds for | Empty | Full size |
| --- | --- | --- |
| `tidewater up` in a new folder, until orders can fill | 0.50 (0.55) | |
| `tidewater up` again, until every ledger answers and every link is fresh | 0.40 (0.41) | 12.6 (13.3) |
| `tidewater audit`, live, from the founding | 0.08 (0.09) | 18.4 (19.0) |
| The same with `--save`, which writes about 4 GB at full size | 0.09 (0.10) | 25.1 (33.5) |
| `tidewater audit FILE` | 0.07 (0.08) | 15.4 (23.7) |

The venue served 198,400 (187,700) of its 200,000 orders/s, and the audit's
one thread kept up with 0.60 (0.63) cores. [The figures of version 1](figures-of-version-1.md#costs) have the cost of idling, and [the journal](interfaces-speed.md) says where the time goes.
