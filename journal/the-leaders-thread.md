# What the leader spends on a command

**Problem.** One thread replicated, cut blocks and queued every command, at 11 to 14 µs an order. In `cascade` it was [always full](path-of-a-lock.md), so a commit took 20 ms and orders were shed.

## The roofline

The leader must read a command once to admit it, and once to encode it in a block. Other threads wrote it, so that is about eight cache misses of 0.12 µs, and 0.5 µs of hashing and copying.
That estimate gives 1.5 µs, or 0.12 cores at 80,000 commands a second. Checking 450 certificates a second in place adds about 0.1.

## The runs

Each row is one run of the first 51 s of `cascade`, at full size, on 32 threads of Zen 3 without IFMA. Every audit was clean. The host's speed varied between runs, so small differences mean nothing.
`bench/trace.py` in the named commits logs each stage of each block, and has a switch for each variant. Cores are for the crash's 40 s.

| Commit | Variant | Lock p50; p99, ms | Served, % | The thread that queues, cores | A commit, ms |
| --- | --- | --- | --- | --- | --- |
| Before | | 56; 139 | 92 | 0.78 | 20 |
| `2cb774fc` | A thread of its own, and no turns until 10 ms wait | 45; 117 | 80 | 0.71 | 4.4 |
| | With checks at normal priority, and records and cuts at niceness 10 | 39; 114 | 84 | 0.58 | 4.1 |
| | With records and cuts at `SCHED_IDLE`, while the host took processors away | 61; 285 | 80 | 0.64 | 13.8 |
| `e1352620` | Queues in slabs, under 8-byte names. Only 10 ms is checked ahead | 43; 119 | 81 | 0.54 | 4.5 |
| | With blocks 3 ms apart at the venue, and 6 ms elsewhere | 34; 102 | 91 | 0.47 | 3.6 |
| | Also with slices of 0.5 ms for threads on a lock's path, and the priorities above | 26; 107 | 92 | 0.44 | 2.8 |
| `e7bdb641` | Execution in phases. A quarter of an order's wait is checked ahead | 43; 122 | 72 | 0.58 | 4.6 |
| | With 11 senders in the drill, not 7, and the venue's gap at 3 ms | 42; 128 | 66 | 0.60 | 4.2 |
| | Also with short slices, and checks at normal priority | 41; 137 | 63 | 0.59 | 3.6 |
| `3a23c97c` | Liquidation never gets a larger share. The slowest seizure took 8 s, not 1.6 | 46; 161 | 63 | 0.61 | 4.5 |
| | That, with **no turns at all** | 36; 148 | **89** | **0.28** | 3.8 |
| | Turns only before the check, with short slices | 42; 127 | 63 | 0.56 | 4.2 |
| | The same, with a cut every 5 s, not every second | 32; 113 | 88 | 0.46 | 5.8 |

**A thread of its own** is the one clear gain for locks: replication's thread fell to 0.3 cores, and a commit to 4 ms.

**Turns are a trap on a full machine.** Without them a command costs about 2.3 µs, beside the certificates, and all 80,000 orders a second ran until 32 s into the scenario.
With them it costs 6 to 7, and only 46,000 to 65,000 ran in those seconds, so the queue that began them never drained. They also deal each attested batch out over many blocks,
and followers then check those trades themselves: 3.4 cores, against 2.5. Slabs took off only a quarter, since what remains is cache misses in a queue of a second's orders.

So turns now begin at 60 ms. They begin at 10 ms only in lasting overload, or just after an order has swept the book. The price is that a cancel or a quiet trader may wait 60 ms in a queue that is not yet crowded.

## What lost

| Option | Why |
| --- | --- |
| Checking only 10 ms ahead | It served no more. A quiet trader beside sweeping orders waited 110 to 148 ms, which fails an overload test |
| Batches of 64 KiB, whatever their steps | Twelve of them hold 30,000 steps, so orders were checked that then waited to be shed |
| Short slices, by `sched_setattr` | They helped the median in one pair of runs and not in the other, and need `unsafe` |
| More senders in the drill | They took a core more from the same full machine |
| Cuts every 5 s | A commit's p99 rose from 13 to 40 ms, and a restart would replay more |

Checks ran at niceness 10, and waited for a processor nearly twice as long as they ran. Beside other busy programs a quarter of `cascade` then shed a fifth of its orders. They now run at 3.

## Beside 0.2.0

`cascade` ran as written on the same kind of machine, alternately with 8ab3d3f, each with its own drill and without LTO. `23731905` is the chosen design with the trace on. Every audit was clean, and **no run passed**.

| | 8ab3d3f | `23731905` |
| --- | --- | --- |
| Lock p99, ms | 610, 709, 346 | 268, 188, 144 |
| Lock p50, ms | 123, 125, 102 | 65, 57, 40 |
| Served, % | 70, 67, 73 | 52, 55, 80 |
| Order p99, s | Never answered | 21, 21, 2.3 |
| Slowest seizure, s | 7.6, 5.1, 3.4 | 4.3, 3.3, 2.7 |
| Cores of replicas and relays | 18.5, 18.0, 18.8 | 17.1, 17.6, 18.8 |
| The threads' total wait for the host, s | 87, 89, 15 | 90, 151, 1 |

The goals of a fifth of the p99, two thirds of the processor time and 99.9% served are all missed. In the quiet run, nearly all orders ran until 28 s into the scenario.

**The last changes probably made overload worse.** In the slowest 2% of locks, the relay and the proof's check took 41 to 63 ms, where the runs just before had 5 to 17. In the two slow runs the leader's
thread was full again, it cut 100 to 120 blocks a second, and execution was half idle late in the crash. The likely causes are two long steps on that thread: it may now admit 8,000 commands at a time, and it moves
60 ms of commands into the fair queues at once. Execution's helper threads also took over a core more. These were not timed apart. Next, do both steps in short pieces, or on another thread than proofs.
Orders that waited for seconds were closes, of which each signer's first is never shed.

On two cores at three times capacity, order p99 was 2.7 s before those changes, with 99,000 orders expired, and 0.63 s after, with none. That is one run each, on a busy machine.

## What binds now

**Execution, late in the crash.** From 32 s on, even with no turns, only 28,000 to 58,000 orders a second ran, while blocks took 71 to 80% of the time and copying rows for cuts came on top.
Liquidation probably has most of that thread then. Where 0.2.0 served those orders, they waited for up to 14 s.

**A lock's tail is the queue for that thread, and the drill's own senders.** These are the slowest 2% of locks in the first run of `e7bdb641`, in mean milliseconds:

| At home, from the cut to the certificate | Relay and check | Waiting for a block | Commit | Waiting for execution | Execution and feed |
| --- | --- | --- | --- | --- | --- |
| 8 | 7 | 35 | 9 | 15 | 8 |

The wait for a block is mostly the governor's, which cuts nothing while a block overruns. From the home's cut to the quickest follower's feed, the p99 was 78 ms.
For any two followers, as a client has, it was about 100. The drill saw 122, with its senders running or runnable 91% of the time.

In `flood`, locks took 78 to 90 ms at p99, and orders 75 to 81, and every cancel was served. Cancels took 130 to 204 ms, against a limit of 100.
A cancel waits about 35 ms for its signer's earlier orders to be shed, and cancels alone are half of what this host can execute.
