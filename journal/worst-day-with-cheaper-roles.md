# `worst-day` on separate machines, with cheaper roles

## The question

Release 0.5.0 served 65% of `worst-day` with a machine for each replica, and [its leader's machine bound it](worst-day-with-feed-servers.md). The leader now checks signatures in larger batches, sends two followers
the log in batches and has a cheaper queue, and every replica hashes its state for less. One machine cannot give five venue replicas eight threads each beside the load, so only more machines can answer these:

1. What does `worst-day` serve now, beside 0.5.0 on the same machines, and what binds first?
2. Do batches for followers cost a lock anything when replicas are 2 ms apart?

## The runs

The 16 machines were [laid out as before](worst-day-with-feed-servers.md#how-it-was-measured): shared virtual EPYCs with IFMA, 2 ms apart, with eight threads for each venue replica. Each run had new ledgers and its own program's drill.
They are in order. Every audit was clean, and **every run failed.**

| Program | Served, % | Lock to margin p50; p99, ms | Order p99, ms | Slowest seizure, s | Seizures, millions |
| --- | --- | --- | --- | --- | --- |
| `56eaaf22`: late gaps of 3 ms, and batches for the venue's followers | **49.2** | 52; 151 | 235 | 1.9 | 1.37 |
| 0.5.0 | 70.7 | 60; 176 | 332 | 1.3 | 0.95 |
| `56eaaf22` on version 6 of the rules | **35.5** | 58; 680 | 338 | 5.9 | 1.77 |
| Late gaps follow a commit's time, and the venue has no batches; without LTO | 79.7 | 60; 498 | 750 | 1.3 | 1.31 |
| 0.5.0 | 51.4 | 64; 377 | 369 | 1.6 | 1.04 |
| As the fourth | 69.3 | 55; 161 | 332 | 1.5 | 1.27 |
| 0.5.0 | 61.4 | 70; 289 | 461 | 1.5 | 0.99 |
| `6e4fec3e`, which has those two changes | 51.8 | 74; 342 | 342 | **3.9** | 1.66 |

**There is no clear gain.** The new program served 52 to 80% and 0.5.0 51 to 71%, so the hosts decide more than the program does. They took up to 2.2 threads from a leader's machine.
The new one makes a quarter to two thirds more seizures, and its slowest seizure was far worse in one run of three.

## Gaps of 3 ms

The first run served 20,000 orders a second late in the crash, where the second served 150,000. In both, the leader's executing thread was busy for 0.73 of the time.
The first guess was version 7's further seizures, and the third run refuted it. The next was [the shorter gap](cheaper-turns.md), which had been chosen on one machine, where a commit takes 2 to 3 ms.
So that gap is now a commit's time, within 3 to 7 ms.

That is weak evidence. The venue's batches were withdrawn in the same build, and 0.5.0 also fell to 17,000 a second in the fifth run. The second question above has no answer, since `cascade` was not run here.

## What binds

The leader's machine, as before. Late in the fourth run it was 20% idle. Its three executing threads took 0.81 to 0.85 each, spinning included, the tunnel 0.75, connections 0.43, feeds 0.42, its queues 0.38 and cuts 0.34.
Signature checks took about 0.3, since each covers ten orders, so cheaper checks do little here. Execution had to get much cheaper, and it got 3 to 5%.
