# The slowest locks in a crash

**Problem.** In `cascade` a lock took 285 to 334 ms at p99 to become margin. The drill put over 100 ms of that before the proof's block, and as much after it.
The guess was that top-ups waited at the leader behind the results of seizures, and then behind long blocks of liquidation.

## The trace

Commit `39ac2013` makes every replica log when each block is cut, committed, checked, executed and fed. Its `bench/trace.py` joins those logs, and samples each thread's `schedstat`.
Each column is one run of the first 51 s of `cascade`, at full size, on a machine of 32 threads without IFMA that ran nothing else. Orders were not yet shed, and every replica checked every signature.
Each column has the changes of those before it. Times are milliseconds, at p50 and p99, for the locks of the crash's 40 s.

| | Unchanged | Proofs keep their priority; a queue of 6 ms | Records and cuts at `SCHED_IDLE`, checks at `SCHED_BATCH`, short slices for the rest | Niceness 15 in place of `SCHED_IDLE`, and no cuts at all |
| --- | --- | --- | --- | --- |
| **Lock to margin, whole run** | 86; 1,475 | 72; 247 | 58; 281 | 70; 225 |
| A commit at home | 4; 45 | 3; 13 | 2; 9 | 3; 11 |
| From the home's cut until the venue's leader has checked the proof | 18; **145** | 17; **118** | 13; **164** | 19; **126** |
| From then until its block is cut | 2; 98 | 2; 29 | 2; 14 | 2; 14 |
| That block's commit | 10; 56 | 8; 32 | 6; 25 | 7; 28 |
| Its wait for execution at the leader | 8; 121 | 6; 53 | 4; 42 | 4; 35 |
| Its execution, and the processor time of that at p99 | 3; 33; 16 | 3; 17; 7 | 2; 14; 7 | 2; 15; 7 |
| From its cut to a feed, at p99: on two single followers | 282, 340 | 133, 138 | 102, 348 | 112, 215 |
| On the leader | 145 | 73 | 56 | 54 |
| **On the earlier of two followers** | **145** | **70** | **63** | **71** |
| On the earlier of the leader and a follower | 124 | 53 | 50 | 49 |
| On the earliest of all five | 109 | 42 | 38 | 37 |

The last three rows are computed from the logs. The guess was a small part. **The machine is full, and a thread waits for a processor about as long as it runs,** so each hand-over between threads costs milliseconds.

## What each role takes

Hundredths of a core in the second run: running, and then waiting for a processor. [The floors](replica-roofline.md) are for half this load.

| Role | Signatures | Execution | Replication and leading | Connections | Records and cuts | Log |
| --- | --- | --- | --- | --- | --- | --- |
| Venue leader | 149 + 245 | 47 + 29 | 48 + 46 | 40 + 36 | 35 + 23 | 4 + 13 |
| Each venue follower | 155 + 180 | 46 + 29 | 10 + 32 | 11 + 17 | 35 + 22 | 4 + 14 |
| All fifteen collateral replicas | 75 + 74 | 31 + 28 | 286 + 418 | | 33 + 32 | 46 + 161 |

The three relays took 29 + 67, and the drill 624 + 411. LZ4 is 55% of the thread for cuts and 44% of that for records, and SHA-256 is 28% of the first.

## Choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Where credit comes from | Two followers send an account's whole feed, and the earlier copy of each update counts | The leader. All feeds take 0.45 cores, and its thread for connections was running or runnable 76% of the time. All five, which would save 25 to 35 ms more for two and a half times the cost. A separate stream of credits, which would overtake the account's earlier events |
| Which proofs go first | A token bucket for each link, of 8,192 steps and 20,000 a second. A backlog gets none of it | A fixed threshold of 8,192, as traced: a hostile ledger could stay just under it. A bucket that a backlog may spend: in an overload test its runs took 46% of the thread |
| Their weight | 12 | 24. In the governor's model, background work then got 30% more than its share beside orders |
| Checking a proof | In place, up to 512 messages and a quarter of any 100 ms | The earlier pause of eight times each check. Proofs arrive together, so all but the first went to the pool and back |
| Threads' priorities | Unchanged | The third and fourth runs. They took 4 to 7 ms off a commit's p99, and nothing clear off a lock's |
| Cuts | Unchanged | Fewer of them. With none at all the p99 stayed within the spread, and a restart would replay more |

## The second trace

Commit `af0b5265` has the chosen changes, and also shedding, attestations and fewer seizures. It ran on another machine of the same kind, once for each column.
So only the rows of feeds, which compare replicas within one run, show one change's own gain.

| | As chosen | Tokio polls sockets and remote wake-ups oftener (`3db7e9a2`, not kept) |
| --- | --- | --- |
| **Lock to margin** | 56; **139** | 58; 122 |
| From the home's cut until the proof is checked | 9; 26 | 9; 24 |
| From then until its block is cut | 2; 32 | 1; 22 |
| That block's commit | **20; 55** | 24; 52 |
| Its wait for execution at the leader | 4; 64 | 3; 61 |
| From its cut to a feed, at p99: on two single followers | 129, 189 | 108, 130 |
| On the earlier of two | 89 | 79 |
| Orders served, % | 91.6 | 88.2 |
| An order, at p99 | 2,638 | 6,160 |
| The leader's thread for replication and leading | **78 + 21** | 76 + 23 |

**The goal of 30 ms is missed, and the leader's main thread now binds.** It is running or runnable all the time, so a commit takes 20 ms where it took 8, and orders wait for seconds.
Followers still spent 1.4 cores each on signatures.

One profile of that thread followed, at 25,000 orders a second on a busy machine: 3,559 samples of `perf record -e cpu-clock` over 5 s, or 14 µs an order. It is flat.
The fair queues and their B-trees took 26%, since each command passes through two of them. Allocating and copying took 16%, the rest of the leader's code 10%,
the kernel 10%, Tokio 8%, replication 4%, and signatures and hashes 2%. So the checks in place are not the cause, and the queues probably are.

## Left

1. [The leader's thread](the-leaders-thread.md) has the next traces. The commits that made the two above were lost.
2. Shorter gaps between blocks were not tried. They would save a few milliseconds, and the collateral ledgers already take five cores of a full machine.
3. `lagging-relays` and `restart-in-crash` were not traced again.
