# Checking the promises of 0.5.0 from outside

This release changed the rules, the replica and the feeds together, so a model that wrote none of that code recorded what clients are told under load and faults.

**On efc68283 no promise that the runs reached was broken.** No feed had a gap, a repeat or a false event. Rehearsals on 80a5ce8d found no bug, and [one sentence of the manual](#what-it-found) that promised too much.
The load was small, and [several promises were not reached](#not-checked).

## Method

The recorder and its judge extend those of [the last check](checking-every-promise.md), and are not in the repository, since they need root.
Each run has a network namespace, in which nftables cuts single paths. It starts the release build as 10 or 15 replicas, two observers for each ledger, two feed servers, three gateways and two relays, all on four cores with the clients.

There are 30 to 50 traders with uneven traffic, and 300 to 450 commands a second. They use HTTP, WebSocket, the binary stream, the Python client and the command line.
One gateway takes no faults, and its feeds of every account give the judge a model. Twelve other readers move between all three gateways, and resume.
The judge compares every answer, read, feed, history and statement with that model, and uses none of the product's code. Reads come from replicas and histories from observers, so an event that every feed lost would still show.

| Run | What is special | Commands | Faults and operators' changes | Proofs over 2 s |
| --- | --- | --- | --- | --- |
| Faults | Every kind, on every role. The venue's disks lose unsynced writes at a power cut. Operators rotate keys, halt markets and move leaders | 46,831 | 86 | 0 of 1,156 |
| Feeds | Kills, pauses and cuts of replicas, observers, feed servers, gateways and relays, often at once | 43,371 | 75 | 0 of 1,173 |
| Overload | The venue's replicas share one core, under 150,000 orders a second for 80 s. Over half are shed | 32,489, and the flood | 17 | 0 of 686 |
| Upgrade | 0.4.0 founds the cluster. Processes are upgraded in turn, three go back and forth, and version 6 is activated under load, at the venue in a crash | 35,516 | 67 | 0 of 1,129 |
| Overtime | The window is 6 s and the overtime 16 s. Relays stop for 12 to 16 s in crashes, and at last for 34 s | 45,974 | 5 | 0 of 1,278 |
| Doubts | Reporters fall silent, lie or all give an absurd price. A gate's reserve falls short, and one of its three signers invents deposits | 38,535 | 56 | 4 of 1,188 |
| Clocks and TLS | All replicas and servers, and two gateways' HTTP, are off loopback. Wall clocks are wrong by 2 s to 30 days: one ahead and up to two behind on each ledger | 26,783 | 51 | 0 of 968 |
| Restore | The venue loses all five disks, and is restored, repaired and reopened by the runbook while leaders are killed. A sub-account was paid out in the lost blocks | Not counted | | Not timed |
| Calm | No faults. Most doctored records start from this one | 14,061 | 0 | 0 of 578 |

A proof is timed from when a relay and both majorities were back. Time in which a ledger's packets were dropped at random, its leaders were paused in turn or it was hidden from the relays does not count.
Each run also records how busy its cores were. They were full for a third of the upgrade, and for at most 6% of the other runs.

## The promises

| Source | Promise | Evidence | Verdict |
| --- | --- | --- | --- |
| Brief | What was acknowledged is saved | 102,380 results have their events in their blocks, and later reads agree | Held |
| Brief | Credit is within the haircut, and ends before the expiry | Every claim that was read, against prices and the other ledger's true height | Held |
| Brief | Collateral returns only by a proven drop or at its end, and a seizure runs once | Both ends of 8,156 locks, drops, seizures and payouts | Held |
| Brief | 99% of proofs land in 2 s | All but 4 of those | Held at this load |
| Brief | Otherwise new risk is refused | Margin from fresh links alone, after each new position, release and payout | Held |
| README | Money is conserved | Supply, positions and cash against the model, and the product's audit of each run | Held |
| README | A lien ends one overtime after its expiry, and a shorter outage frees no debtor | 17 liens reached their ends. 11 seizures ran in overtime, and none of 243 was late until the last outage | Held |
| Guarantees | Reads and commands are linearizable. A command runs once and never late, and a refusal is definite | Resends, copies through two gateways, hang-ups and signed outcomes | Held |
| Guarantees | Only an owner, agent or keeper acts | Each accepted command against the approvals then in force, and forged signatures | Held |
| Guarantees | A feed has no gap, repeat or false event | 426,963 updates and 5,202 snapshots of moving readers, on 1,100 sockets. The gateway that took no faults never needed a second snapshot | Held |
| Guarantees | Losing observers loses no record | Two histories have the feeds' events. Their statements add up, and their receipts verify offline | Held |
| Guarantees | A gateway cannot falsify a result or a read | The judge checked 22,316 signed results and 2,061 signed reads. A proxy told Python's client 1,348 lies, and it believed none | Held |
| Guarantees | An order never runs after a later cancel of its session, and no flood shuts out a cancel | None of 196 shed orders ran when sent again, nor 190 revoked ones. None of 71,827 cancels was shed | Held |
| Changelog | The venue recovers as soon as an overload ends | All 1,020 commands from 5 s after the flood were served within 2 s | Held, though 5 s is coarse |
| Guarantees | A gate credits each deposit once, and pays or refunds each redemption once | 1,394 deposits and 536 redemptions, against the custodian's log. All 7 on a short reserve were refused | Held |
| Guarantees | A price in doubt is not used | No wrong report was accepted. No trade on the book or payout used such a price, nor a seizure until its lien was ending | Held |
| Guarantees | Wrong clocks do not move a ledger's | 5,711 receipts are stamped within 1 s of the true time. The replicas' own logs show their wrong clocks | Held |
| Guarantees | Off loopback, everything travels under TLS | None of 1.5 million packets shows the deployment's id or a busy trader's key. Those on loopback do | Held |
| Guarantees | A restored venue is closed, and a shortfall stops withdrawals until it is decided | None of 5,952 answers shows a trade or a payment while it was closed, and all 24 withdrawals in the shortfall were refused. The parent was charged, and had its cash only once | Held |
| Guarantees | Orders match by price and time, keep their options, and fire at their levels. Moves and cash transfers run once | As in the last check | Held |
| Upgrading | 0.4.0 runs beside this release, and nothing stops | The upgrade's record passed the same checks | Held |

**The judge objected to all 61 doctored records.** Each spoils one thing, such as a repeated update, a fill that every feed lost, a deposit that was credited twice or a payout in a shortfall.
They cover under a third of its 170 kinds of check, and at least one kind for each row above.

## On later commits

Some runs were repeated with new seeds as fixes came in. Two harsher ones were added: power cuts and lost disks with doubts and short liens, and faults of feeds under a flood.

| Commit | Runs | Commands | Proofs over 2 s | Verdict |
| --- | --- | --- | --- | --- |
| d92b2306 | Overload, feeds, upgrade and the two harsher ones | 194,986 | 2 of 5,222 | No wrong answer. [One answer was slow](#what-it-found) |
| e7f807cb | Overload and faults | 73,760 | 2 of 1,980 | Held |
| a725dbd1 | All nine | Not counted | Under 1% of 8,007 | 24 of 25 verdicts held, and all 61 doctored records were caught. Two reads through gateways took 3 s while new connections to the leader were dropped |

## What it found

**A gateway's own resend can reorder commands with random request ids.** In one of 26,398 commands, an order on a WebSocket ran five blocks after its cancel, and its sender saw no 429.
The gateway's connections to the venue were being reset, and the leader had shed another quiet trader's order 4 ms earlier. So the refusal was probably lost, and the gateway sent the order again.
A later overload repeated it four times. Three of those were traced, and were again during resets. With no flood, twelve resets reordered none of 16,052 commands.
[Counted ids](barring-overtaken-orders.md) exist for this case, and the libraries use them. The manual spoke only of a client's own resends, and now names the gateway's.
The judge excuses this only for random ids, through a gateway, in a flood and during a fault.

**One answer took 6 s in an overload,** just after resets of the leader's connections. The command had run within 0.1 s, and its signer's new commands took 50 ms. A resend by that signer also went unanswered for 3 s.
The cause was not established. A gateway that resends a command which is then shed must look up its outcome, which may explain the first. The cores were full for 46% of that run, and the known issues list slow answers through a starved gateway.

`checker/` judged feeds and histories while their servers took no faults. It now kills an observer of each ledger and both feed servers, and pauses a feed server.

## Wrong alarms

| Alarm | Cause |
| --- | --- |
| Two shed orders ran after their cancels | They had random ids, and the recorder sent them again |
| Two fills were at a price in doubt | Operators changed the reporters later in the same block, which makes every price old |
| 261 proofs landed before they were sent, five releases ran late, and credit showed too soon after a power cut | A short power cut left the venue's clock 1.4 s ahead, as documented. The judge now measures each term's lead |
| A command took 2.6 s while only its gateway's path to the leader was cut | The judge's limit of 2.5 s is in no document. Gateways of 0.4.0 took 2.5 to 9.8 s under that fault. Its limit for this one fault is now 5 s |
| 22 seizures had no value | They held units during a doubt, as specified. The judge now requires that doubt |
| 80 signed results did not verify | The judge had edited their text, to compare two releases' wording |

Two doctored records were missed at first, since they were spoiled wrongly. One of them showed that nothing checked the orders that were acknowledged on the binary stream, and now those on lasting connections are checked.

## Not checked

- Full size, and separate machines. Nothing here shows the two seconds at the brief's load.
- Lying replicas and relays, stolen keys, replacing a replica or the operators, and standbys. Only `checker/` runs hostile relays.
- The vault, statements of backing, the keeper's program, outside signers, CCXT, TypeScript and the trading page. Rust's client ran only in the command line, gateways and relays.
- The restore of a collateral ledger or of a gate, feeds across a restore, and accepting a shortfall.
- The amounts of write-downs, corrections, deleveraging, last seizures and held units, and the limits on supply and outflow. Only the product's audit judged those that occurred.
- Reporters' wrong clocks, three wrong clocks ahead, and a power cut with wrong clocks.
- That a client refuses a false certificate or key. The check of TLS shows only that traffic is encrypted.
- Early execution across elections, which was [not built](executing-early.md).
