# Checking every promise of version 4 from outside

Version 4 added sub-accounts, order options, preferences, standbys, draining and a rolling upgrade. Each had its own tests, but nobody had
recorded what clients are told when they use all of them through faults. A model that wrote none of that code made this check.

**On 071e2ba7, no acknowledged command was lost or run twice, and no money was lost or doubled. The two seconds for proofs were missed in two of
four runs,** both on starved processors. Rehearsals found two bugs, which were fixed before that commit.
[The second check](#the-second-check) covers what changed afterwards.

## Method

Two recorders were used, both with the development build, on one 32-core machine whose load average was 100 to 780 from other work.

- **`checker/`** runs in CI. It now has three families of sub-accounts, traders who use every order option, and a gateway that drains. Each of its twelve
  new checks is shown to fail on a doctored record.
- **A wider recorder,** which is not in the repository, has 90 accounts with uneven traffic, three gateways and 20 replicas. It needs root, because it cuts single paths with
  nftables in a network namespace. It kills, pauses, throttles, wipes and reboots replicas, and drops packets one way, at random or by size. Its judge builds
  a model from feeds, and compares every answer, read, statement and history with it. The new checks of `checker/` and the product's audit judge the same runs.

| Run on 071e2ba7 | What is special | Commands | Proofs over 2 s |
| --- | --- | --- | --- |
| Faults | Faults drawn from every kind, and four standbys that are killed and paused | 8,575 | **22 of 592** |
| Mixed | 0.2.0 founds the cluster, and runs one whole ledger, a relay and the command line. Other replicas pick either release at each restart. Two ledgers activate version 4 under load | 11,664 | 5 of 687 |
| Overload | The venue's five replicas share a core, under a flood of commands with 100 orders each | 6,800, and the flood | **23 of 697** |
| Slow | All replicas and relays share a core | 16,981 | 0 of 1,514 |
| `checker/`, seeds 1 and 9 | `--scale 0.002 --untimed` | 3,005 and 9,144 | Not judged |

## The promises

Counts are from the first four runs together. A name in code is a check in `checker/`. [Guarantees](../docs/guarantees.md) lists those for the brief's promises.

| Source | Promise | How it was checked | Verdict |
| --- | --- | --- | --- |
| Brief | What was acknowledged is saved | Each receipt has its events in its block, and later reads agree | Held |
| Brief | Credit is within the haircut, and ends before expiry | Every claim that was read, against prices and the other ledger's heights | Held |
| Brief | Collateral returns only by a proven drop or at expiry | Each lien's events on both ledgers | Held |
| Brief | A seizure runs exactly once | The same, with each seizure's result and value | Held |
| Brief | 99% of proofs land in 2 s | From one ledger's stamp to the other's, while a relay and both majorities were up | **Missed twice** |
| Brief | Otherwise new risk is refused | Margin from fresh links alone, after each new position, release and payout | Held |
| README | Money is conserved | Supply, positions and cash, against the model | Held |
| Guarantees | Reads are linearizable. A command runs once and never late, and a refusal is definite | Resends, copies through two gateways, and hang-ups | Held |
| Guarantees | The command line and the Python client say truly whether a command ran | Their answers, against feeds | Held |
| Guarantees | Only an owner, agent or keeper acts | Each accepted command, against the approvals then in force | Held |
| Guarantees | Feeds have no gap or repeat, statements add up, and receipts verify offline | Readers that change gateway, and two histories | Held. One history [lagged](#what-was-slow) |
| Guarantees | An empty or rebooted replica rejoins by itself | Status after each such fault | Held |
| Orders | Orders match by price and time, within their limits, and a cancelled one is gone | Every fill, and a fifth of trades against the whole book | Held |
| Orders | Stops fire at their level, a reduce-only order ends with its position, and a dead-man's switch spares only stops | Each order's events, against marks. `ended_orders_never_fill` | Held |
| Orders | One signer's commands on a WebSocket run in order | 15,835 pairs | Held |
| Options | A bracket's legs cover what its entry opened | `legs_follow_fills`, 945 legs | Held |
| Options | A trailing stop follows the mark, and never moves back | `stops_trail_the_mark` | Held |
| Options | An expired order cannot fill or fire | `orders_expire_on_time`, 990 expiries | Held |
| Options | A cancelled group cannot fill, and its switch fires | 376 cancelled groups, and 239 switches that ran out | Held |
| Options | Protection trips at the fill that reaches its limit, and freezes the group | `protection_trips_exactly`, 36 trips | Held |
| Options | Options survive a failover | `options_saved` | Held |
| Sub-accounts | A move arrives once, and never backs two accounts | `moves_arrive_once`, 309 moves. `moved_units_back_one_account`, 138 that were credited | Held after a fix |
| Sub-accounts | A cash transfer runs once, on both sides | `cash_transfers_run_once`, 70 transfers | Held |
| Sub-accounts | Debt stays in its account, relatives do not trade, and an isolated account keeps to its market | `seized_only_what_is_owed`, `relatives_never_trade`, and 119 orders in other markets | Held |
| Preferences | Choices last, and new risk keeps to the chosen leverage | 3,384 reads, and 241 margins | Held |
| Preferences | A breach or a margin call reaches the webhook, and no alert is false | 12 keepers, and 17 events | Held |
| Gateway | A shed command never runs | 1,216 that were sent once, got 429, and were not resent | Held |
| Gateway | A draining gateway answers what it has started, and passes nothing else on | 8 drains. None of 98 unanswered commands was seen to run, and 7 sockets closed with 1001 | Held |
| Runbook | Replicas and ledgers of both releases run together, and an activation loses nothing | All of the above in the mixed run. Each of 326 refusals of a newer command was definite | Held, but see [the second check](#the-second-check) |
| Runbook | A standby's folder can be restored, however it stops | The venue and one collateral ledger lost five disks after trading had ended. All 90 accounts had the same positions, choices and holdings | Held |

## What it found

| Bug | How it showed |
| --- | --- |
| [A second move took the place of one whose answer was late](bugs/tools/late-move-is-replaced.md) | `moves_arrive_once` objected in the first run of each recorder |
| A stranger's refused command could push an account's orders and cancels into the next round | The audit reported an order that ran out of turn. Another check had just found the same, and `refuse_strangers` is its fix |

A move still took its lien's next answer, even one to an earlier release. That was [fixed later](bugs/tools/move-takes-another-answer.md).

A leader that runs 0.2.0 refuses a newer command as `malformed`, and not as `not_activated`.

## What was slow

In the first three runs, about 100 runnable threads shared eight cores. Ledgers made no block for up to about 4.5 s while three replicas could talk, and one went through 32 terms.
That fits the known issue of a leader that gets no processor. The slow run came as that load fell, and had no late proof. Nothing here shows the two seconds at full size.

| Seen | Status |
| --- | --- |
| A restarted gateway's history stood still on one ledger for 38 s, while that ledger kept electing. Its `coverage` said so, and it caught up with no gap | Not reproduced. On a busy machine, a gateway was restarted 12 times just after that ledger's leader was paused, and was current within 2.3 s each time. A ledger with no leader commits nothing to store |
| In a rehearsal, 24 proofs were late while a leader lost its packets of over 700 bytes. That leader ran 0.2.0 | Four such faults on version 4, two of them for 7 s, delayed none |
| In a rehearsal, 14 proofs were late around a reboot of all five replicas | The wider judge counts from their start, and the promise from their first commit |
| In a rehearsal at a load average of 640, 37 of 2,100 proofs were late while leaders were paused in turn | Not repeated on a quiet machine |

## Wrong alarms

- A command ran although its draining gateway had hung up. That program was built before draining was, which at least shows that the check can fail.
- Reduce-only orders outlived their positions, but only before the activation. Version 3 does not promise otherwise.
- Stops fired late just after elections and stalls, when they wait for the links.
- Two fills seemed to be at a price in doubt. Operators had halted the market in the same block, and the judge knows only each block's end.
- Under overload, 14 proofs seemed to land before they were sent, by about 0.35 s in the two that were read. The judge compared two ledgers' clocks, which need not agree.

## Keeping CI's run reliable

Some paths need luck, such as a cash transfer or a tripped group. After the faults, the traders therefore go on until each has been seen.
Seeds 1 to 6 were clean at a load average of 280 to 350, two of them on two cores. On starved cores one run then waited over a minute for a trip,
so the quoter now protects its group at once, and often with a limit that any fill reaches.

## Not checked

- A power cut here kills processes and removes their witnesses. It loses no unsynced write, which is left to the simulator.
- What a standby loses under load. `scripts/rehearse-standby` was too slow on this machine to finish.
- Statements of backing, proven reads, stolen keys, lying gateways, wrong clocks, and replacing a replica.
- That `seize_first` changes what is seized, that a margin call comes on time, and a family's share of an overloaded leader.
- That an entry's rest ends with its position was seen only in rehearsals, at most once in each.

## The second check

Revocations, early credits and several fixes came later, so another model that wrote none of them repeated the check. **It found one wrong answer:
[a command that was refused as too new could run after the activation](bugs/consensus/refused-command-runs-after-activation.md).** That model also made the fix in the clients, so the fix has had no independent check.

The recorder is again not in the repository. It ran `checker/`'s traders and checks, a drill through three gateways, and a client with its own judge for each new promise.
Those judges were not tried on doctored records. Replicas were killed, wiped, paused, throttled and cut off, and a replica was slowed by stopping only its executing thread with `ptrace`.
The development build had one more line, which logged each early update. The load average was 70 to 250, so the two seconds for proofs were not judged.

| Run | Commit | Faults | The drill's orders served, % | Orders listed | Early updates |
| --- | --- | --- | --- | --- | --- |
| Two to four slow followers | 69b966ab; 0d2753f0 | 5; 24 | 100; 94 | 135; 433 | 2,370; 5,826 |
| The same, founded by 0.2.0, with three ledgers activated under load | 69b966ab; 4d313257 | 32; 31 | 97; 95 | 324; 345 | 6,067; 7,005 |
| All five slowed, under floods of orders and void cancels | 69b966ab, twice | 18; 17 | 96; 90 | 596; 1,651 | 3,056; 7,122 |
| The same, with 35,000 orders a second | 0d2753f0 | 13 | 34 | 5,092 | 11,618 |
| The same, with 90,000 | 3fd787bc, twice | 17; 1 | 7; 27 | 242; 205 | 6,140; 2,461 |

| Promise | Evidence from all nine runs | Verdict |
| --- | --- | --- |
| A listed order never runs | None of 9,023 ran. For 3,989 a block was seen to refuse a later copy as revoked, and for 117 under a later leader | Held |
| Python's refusal of a shed order is true | None of 4,709 was on a feed | Held |
| Shedding is final within a few commits | At 35,000 orders a second, Python's median was 0.7 s. At 90,000 it was 6.5 s | **Missed in deep overload** |
| A refusal is definite | 13 commands that were too new ran when resent over plain HTTP, 7 of them after the fix, which leaves the API as it was. After it, none of 9 that Python refused ran, though each was resent, and nor did 34 that the command line refused | **Broken, and now a stated limit** |
| Feeds have no gap or repeat | 344,000 messages and 7,170 resumes. Feeds at three gateways agreed, with each order and credit once | Held |
| A move takes only its own answer | `moves_arrive_once`, 1,750 moves | Held |
| Takers pass only void orders | 661 rounds mixed live orders with cancelled and expired ones. Takers filled 10,367 live ones in order, and passed 69,303 void ones that had yet to be removed | Held |
| Revoking an agent cancels its groups | In 260 of those rounds no such order filled in a later block, and the other orders stayed live | Held |
| A proven read needs a recent confirmation of keys | 6,542 reads were proven, with a limit of 3 s. All 24 that began over 5 s into a blackout failed | Held |
| Real cancels are served in any flood | All 30,357 of Python's ran, as did all of the drill's. In the deepest flood, Python's slowest took 2.2 s | Held |

**Revocations collapse past the rate at which the leader can list them.** The slowed leader shed 60,000 to 80,000 orders a second, and its reads got 20 visits a second.
If each visit makes one batch's lists, that is 5,000 orders a second. A gateway gives a batch up after 2 s, but its read stays queued, so nearly every list came too late until the flood ended.
Python's refusals took up to 13 s, and most of the drill's orders never finished. It was not fixed, or tried at full speed.

A tenth run, with slow followers and 13 faults, was clean on 56e24603.
`checker/` and its doctored tests were clean on seeds 21 to 24 at 3fd787bc, and on seed 25 at 0d2753f0. TypeScript, restores and stolen keys were not in these runs.
