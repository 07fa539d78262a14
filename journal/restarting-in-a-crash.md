# Restarting the venue in a crash

## The problem

`restart-in-crash` kills all five of the venue's replicas for a second, late in the slide. It allows an outage of 3 s, and 240,000 of its 4.8 million orders to go unserved.
It had never passed. At `80a5ce8d` one quiet run served 92.1%, with an outage of 3.03 s.

**The outage now met its limit in three runs of three. The share served still misses, at 94.3 to 94.9%.**

## The trace

`1fb8fe73` and `9b34c011` log each stage, block and refusal. Their `bench/trace-restart.py` runs the first 52 or 54 s at full size, on 32 threads of a virtual EPYC without IFMA.
In the first commit's four runs the host took 0.9 to 4.8 cores, and in the second's five it took none.

| Stage | ms |
| --- | --- |
| The drill keeps the replicas down | 1,005 |
| Checking the log and the snapshot's parts | 110 to 130 |
| Removing leftover files, and a sync | 45 to 260 |
| Reading the parts, and putting rows together from their differences | 440 to 530 |
| Hashing the rows, and then indexing them | 190 to 205 |
| Arming the accounts, and the election | 75 to 200 |
| Replaying 0.7 to 1.7 s of log, which depends on the moment of the kill | 550 to 1,400 |
| From the term's start until the first commands have run | 90 to 170 |

## What was kept

| Change | Its own gain |
| --- | --- |
| **A replica learns during its load how many cores others leave.** For its first second it took the machine to be idle, so five replicas ran 27 spinning threads on 16 cores | Replay takes 0.57 of the log's time with one thread each, 0.72 with three and about 0.9 with six. Those are medians of the five replicas, in one run, one and two. That is 0.4 s for a log of 1.2 s. A replica with a machine of its own keeps its helpers |
| **Leftover files are freed after the start.** They are removed while open, and the janitor closes them. Up to eight are spare segments of 32 MiB, and the disk discards what is freed | The folders opened in 110 to 180 ms in three runs, against 175 to 383 in five |
| **Rows are hashed while they are indexed** | 110 to 170 ms, against 190 to 205 on the busier host |
| **The queue after an outage is a burst.** Over 100,000 waiting orders made the overload lasting at once, which cut their wait to 40 ms. Now nothing does for three times the outage, or 9 s at most | Unserved orders were 447,000 and 288,000, against 626,000 and 457,000. The host was busy, and least so in the best run, so this is weak evidence |

The last applies only as a term begins, so it cannot affect a flood under one leader. After a failover of 100 ms it lasts 300 ms. An order still waits 1 s at most.

## As written

These are all the runs of `2cbf4ca3`. Every audit was clean. No earlier commit ran beside them.

| `restart-in-crash` | First | Second | Third |
| --- | --- | --- | --- |
| Cores stolen by the host | 0.4 | 1.7 | 0.2 |
| Blocks replayed | 74 | 100 | 141 |
| Outage, s (3) | 2.31 | 2.41 | 2.68 |
| Served, % (95) | **94.29** | **94.65** | **94.88** |
| A proof, p99, ms | 104 | 204 | 93 |

None of the three met the longest log, of 1.7 s. By the rate above, that outage would be just over 3 s.

`cascade` passed, with every order served and a lock's p99 at 51 ms. `flood` served 24.7%, and was normal in the second second after its end. **It missed `cancel_p99`,** with 102 ms against 100, where an earlier run had 98. Each ran once.

## What binds

From the term's start until about 4 s later a queue stands, and the venue serves what it can. The three runs' shares do not follow their outages, so the host's speed in those seconds matters as much.

- **For two seconds, execution is full** of what the outage held up: proofs, and then 120,000 to 170,000 steps of liquidation. It runs about 70,000 commands meanwhile.
- **Then the leader's own thread is full.** It runs for 62 to 78% of the time and waits for a processor for the rest. It serves about 100,000 commands a second while 80,000 arrive, with blocks taking 60 to 70% of the time.
  Over half of its time is the fair queue, in cache misses, with no function above 6%.

## What failed

| Option | Result |
| --- | --- |
| Indexing receipts on four threads (`9b34c011`) | The venue's own indexes take as long |
| Checking 24 ms ahead, and not 6; checking at normal priority (`9b34c011`) | Neither served more that two runs could show |
| Keys of 24 bytes in the schedule, and not 48 (`6b246103`) | A model of the queue alone, with 430,000 skewed commands, took 620 to 950 ms, against 580 to 810 |
| Also reading a batch's entries ahead, so that misses overlap (`6b246103`) | 690 to 900 ms. That machine has a larger cache, and neither was tried at full size |
| Letting orders wait 2 s after an outage | Not built. The venue has time to spare from 48.5 s on, so it should serve about 75,000 more and pass. But it would do so only by weakening the bound on an order's wait |

Next, make turns cheaper. A sender whose account is not yet known joins the queue twice, and after an outage that is most of them.

## A backlog's share while liquidation catches up

Liquidation that is a second behind has nine times its weight. That took a backlog of proofs from 27% of the thread to 11%, just when seizures' results make one and top-ups wait behind it.
So half a second of such work took 4.5 s, against the promised 2. A backlog's weight now triples meanwhile, which keeps its 27%, and liquidation gets 55% where it had 67%.
The governor's model shows those shares. The gain was not timed by itself on real processes.

It does not help [a backlog that is itself over 2 s of work](bugs/links-and-time/proofs-late-behind-a-backlog.md), since a lane's messages run in order.
