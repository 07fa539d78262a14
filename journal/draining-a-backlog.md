# Draining a backlog within two seconds

**Problem.** `lagging-relays` misses its `proof_p99` of 2 s on a slow host. It still does, by less. No schedule that was tried is enough, because
the drain is about 3 s of work for the venue's one thread, and all of it arrives in the first second and a half.

Every run below is the scenario as written, at full size, with a clean audit, on a 32-thread AMD EPYC without IFMA that ran nothing else.
The groups ran on different machines. Leaders wrote a line for each block and proof. Runs of one build differ by up to 0.7 s, so only large differences count.

| Build | `proof_p99`, s | `drain_max`, s | `order_p99`, s |
| --- | --- | --- | --- |
| `708256d` | 3.47 | 3.42 | 0.14 |
| `f5a42bfb` | 4.15 | 3.68 | 0.19 |
| Longer joins (**kept**, and in every row below) | 2.72 | 2.47 | 0.07 |
| A backlog's weight at 24, and prices' and proofs' at 32 | 2.23 | 2.16 | 0.54 |
| | | | |
| A rush, earliest arrival first | 2.82, 2.39 | 2.90, 2.49 | 2.90, 1.66 |
| | | | |
| A rush, oldest echo first | 2.92, 2.18 | 2.39, 1.82 | 2.16, 1.11 |
| The same, with a queue of 80 ms | 2.57, 2.67, 3.03 | 2.24, 1.96, 2.10 | 1.61, 1.93, 1.96 |
| A rush, links in turn, with a queue of 80 ms | 2.31 | 2.26 | 1.35 |

`short-stall` passed once with the first kind of rush: `proof_p99` 1.42 s, `order_p99` 0.54 s, 95% served. It was not run with the longer joins alone.
`ten-minute-stall` and `ebb9798` were not run, so why that release was quicker is still unknown.

## The first two attempts

**Longer joins.** A receiver joined only the proofs of one read, and a read gives one TLS record. It now reads all that has arrived first.

**A rush.** Once 32,768 steps of proofs wait, the weights of prices, proofs and backlogs are ten times as large for 4 s, and that of orders is 1.
Rushes start at least 20 s apart, so that no ledger can starve orders. It passes the replica's and the overload tests unchanged, and also
`a_large_backlog_lands_within_two_seconds_beside_a_flood_of_orders`. It was **not kept**: the scenario still fails, and orders wait fifteen to forty times as long.

## Where the drain waits

The venue's leader in the best run, a rush with the oldest echo first, from the end of the lag. Counts are thousands, and messages are by link.

| From, s | Thread busy, % | Messages admitted | Messages cut | Steps of commands and matching | Most steps waiting | Cores of the collateral ledgers |
| --- | --- | --- | --- | --- | --- | --- |
| 0.0 | 78 | 30, 54, 13 | 28, 14, 11 | 11 | 55 | 15 |
| 0.4 | 78 | 37, 93, 17 | 12, 6, 4 | 79 | 171 | 14 |
| 0.8 | 84 | 178, 34, 92 | 31, 17, 12 | 186 | 426 | 6 |
| 1.2 | 93 | 0, 0, 0 | 37, 25, 17 | 138 | 417 | 7 |
| 1.6 | 80 | 0, 0, 0 | 40, 32, 20 | 17 | 340 | 5 |
| 2.0 | 98 | 0, 0, 0 | 68, 63, 42 | 8 | 249 | 4 |
| 2.4 | 72 | 5, 3, 2 | 35, 27, 17 | 23 | 76 | 5 |

And `708256d`, with the usual weights:

| From, s | 0.0 | 0.4 | 0.8 | 1.2 | 1.6 | 2.0 | 2.4 | 2.8 | 3.2 | 3.6 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Thread busy, % | 72 | 50 | 83 | 55 | 92 | 84 | 85 | 98 | 68 | 89 |
| Messages cut | 42 | 10 | 28 | 10 | 47 | 41 | 57 | 96 | 52 | 141 |
| Most steps waiting | 105 | 224 | 328 | 506 | 556 | 523 | 484 | 429 | 333 | 284 |

- **Relays are not the limit.** Proofs wait at the leader from the first 0.4 s on.
- **What the lag held is dear.** It is about 260,000 messages, at about 6 µs each. With them come some 400,000 steps of matching, even while orders are held back.
  These are probably the claims that home releases seize. That was not profiled.
- **The timed proofs are mostly the results of seizures.** There are 330,000 to 520,000 timed proofs, at about 2.3 µs each. They leave within about a second, and wait in the same lane.
  Runs with more of them tend to be slower, and `f5a42bfb` had the most. So its 4.15 s does not show that it is slower than `708256d`.
- **The first second is half lost.** The collateral ledgers drain too, and take 13 to 17 cores. The venue's blocks then take up to 57 ms from cut to execution, and it often cuts under half as many messages as later.
  Its `cuts` thread takes another quarter to half of a core.
- **Arrival is not age.** One link's new results arrive before another's old locks, so the largest link was served last. The echo orders them properly, and all three
  links then finish together. That shortens `drain_max`, but not `proof_p99`, since the results all wait for it.
- **A deeper queue gains nothing.** The quorum's lag grows to 50 to 70 ms and takes the room back, so followers are as slow as the leader.

## A third attempt: giving way

A backlog had twelve times its weight for 3 s of work, and replicas put off their cuts while over 20,000 messages came in a second. Each pair of rows ran alternately on one machine of the same kind.

| Build | `proof_p99`, s | `order_p99`, s |
| --- | --- | --- |
| The weight alone | 2.83, 2.41, 2.59 | 2.11, 0.67, 1.47 |
| With cuts put off | 2.44, 1.68, 1.93 | 0.82, 0.42, 0.33 |
| | | |
| The same, on later rules | 2.70, 2.77, 2.74 | 1.28, 0.89, 1.44 |
| The same, with every signature checked | 2.18, 3.21, 2.64 | 0.22, 1.79, 1.56 |

That weight also took the share of liquidations and cancels, which an overload test caught. So in what is **kept**, only orders give way, and only to a backlog of 32,768 steps.

Most timed proofs are results of seizures because each account is seized about fifteen times. A falling price puts it in breach again after each close, and each breach seizes first.
A profile of the drain at a quarter of full size is flat: adding up positions takes 12% of the venue's thread, and nothing else in the rules over 7%.

## A fourth attempt: cheaper locks, and the oldest first

This time the venue's leader timed each phase of each block. Each pair of runs had its own machine, and the host of the second was busy.

| Build | `proof_p99`, s | `drain_max`, s | `order_p99`, s | `cancel_p99`, s |
| --- | --- | --- | --- | --- |
| `5de0a1f3`, with what the third attempt kept | 3.33, 2.92 | 3.01, 2.58 | 2.59, 1.15 | 0.13, 0.06 |
| Seizures move together, and sums by account (**kept**) | 2.23 | 2.20 | 1.79 | 0.56 |
| The same, and an executed result reviews no account | 2.23 | 2.23 | 1.49 | 0.15 |
| The first of those, and every second turn to the oldest (**kept**) | 2.01, 2.88 | 1.92, 1.99 | 1.21, 2.36 | 0.10, 0.46 |
| The same without the timers, at `55d6cf43` | 2.85, 2.65 | 2.01, 1.82 | 2.28, 1.10 | 0.40, 0.10 |

So what the lag held now lands in 2 s, where it took nearly 3. `proof_p99` gained less, and within the spread of the runs: the last results still wait for all the others.

**Locks were dear.** One took 10 to 12 µs. A top-up or an extension moves the lien's unconfirmed seizures to its new expiry, and a minute of lag leaves a busy trader
many: 15,000 moves carried about 200,000 seizures. Each was taken out of the account's tallies and five levels of sums, and put back, by itself. They now go together, and each account's sums
are a small tree of their own. A lock takes about 5 µs, and blocks do exactly what they did.

**The longest link waited for the others' results.** With equal turns, the small links went on to new proofs while the large one still had old ones. Every second turn now goes to the oldest echo.
Giving it every turn would let one lying ledger shut out the others' backlogs.

**Skipping the review after a result** took about a fifth off each result, and nothing that one run could show off `proof_p99`. It would be a new rule, so it was not kept.

What remains, in milliseconds of the leader's thread over the 3.2 s of the run that took 2.01 s:

| Work | ms |
| --- | --- |
| 475,000 results of seizures, and the reviews after them | about 950 |
| 100,000 locks | about 600 |
| 85,000 home releases, which plan 430,000 seizures and are mostly refused | 290 |
| Prices, and the round of all accounts that a stale link calls for | 310 |
| Commands, mostly cancels | 160 |
| The frame, liquidation and copying rows for cuts | 420 |
| Idle, nearly all in the first 1.6 s, while the collateral ledgers take 12 cores to drain | about 400 |

The run that took 2.88 s had 53,000 more seizures, and a cut had begun just before the lag ended. In its first 0.8 s the venue applied 14,000 locks, where the other applied 44,000.

## What is left to try

1. Seize less often in a run of breaches. Results are the largest part, and the only one that could fall by half. That needs a versioned rule, and either leaves debts unseized for longer or closes more than cures a breach.
2. Pause a cut that is running when a drain begins. It would save about 0.2 s in the runs that meet one, since rows that change must still be copied.
3. Measure with a machine for each replica. In the first second the venue's threads of execution wait for a processor for a quarter to a third of the time.
