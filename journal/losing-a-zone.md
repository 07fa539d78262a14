# `worst-day` while a zone is lost

## The questions

One machine cannot carry `worst-day`, drop unsynced writes, or leave the venue's replicas eight threads each. Only more machines can answer these:

1. Does `worst-day` keep its promises through gateways, with 200,000 connected traders, while the zone of the venue's leader is cut off and a replica loses power?
   Its full rate is [beyond the venue](worst-day-on-separate-machines.md), but the audit must be clean, proofs must land in 2 s, and refusals must be quick.
2. Without faults or gateways, what do `cascade`, `worst-day` and `tenfold` measure on the final code?
3. Does the rule that [withholds helper threads](threads.md) on a full machine also withhold them on a replica's own eight threads?

## How it was measured

The program was a release build of `235ef067`. Runs 7, 8 and 10 to 12 also had the audit's fix, `e5381249`.
The machines were shared virtual ones, with Zen 5 processors and IFMA, in three zones. Round trips took about 2 ms, within a zone too.

| Role | Machines | Threads each |
| --- | --- | --- |
| The venue's replicas | 5 | 8 |
| The three collateral ledgers' replicas | 15 | 4, 3 and 2 |
| Relays | 3 | 2 |
| Senders, and the conductor | 6 | 8 |
| Gateways, without histories | 15 | 2 in runs 1 and 2, and then 6 |

Each run began with new ledgers, from `scripts/found-rehearsal` and [bench/role.sh](../bench/role.sh). **The hosts were busy and unequal:** other tenants took up to 2.3 of a venue machine's threads,
and 2.7 of a gateway's. Traffic went through tunnels that use each machine's own cores. Each row below is one run, numbered in order, and times are p99 but for the slowest seizure.

## Through gateways, with faults

Each ledger had its replicas as two, two and one. The third zone held one replica of the venue, two of each other ledger and a relay. Before loading, the venue's other leaders were paused in turn until that replica led.
The busiest collateral ledger's leader was there too. **The gateways and traders were all in the other two zones,** since the drill's client knows only one gateway. So the loss of a gateway was not tested.

The zone was cut off for 25 s, from second 40 in runs 1 and 8 and from second 51 in run 7. Six seconds into that, another replica of the venue lost power, with its unsynced writes but not its witness. It was started again after 4 s.
The venue had a bare majority meanwhile. The faults came from outside the drill, so its percentiles include them. Traders without a connection of their own shared their sender's.

| Run | `worst-day` | Connections | Audit | Served, % | Proof | Slowest seizure | Lock to margin | Order | Cancel |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `--scale 0.3`, small gateways | 210,000 | [51,616 violations](#the-audit-reported-lost-receipts) | 83.8 | 55 ms | 1.0 s | 24 s | Never | 8.4 s |
| 2 | As written, small gateways | Stopped while loading, once run 1 had been read | | | | | | | |
| 7 | As written | 200,000 | Clean | 26.3 | 107 ms | 1.7 s | Never | Never | Never |
| 8 | `--scale 0.3` | 204,000 | Clean | 98.4 | 55 ms | 1.0 s | 602 ms | 5.9 s | 1.0 s |

**Safety held in runs 7 and 8, and proofs and seizures were in time in all three. Quick refusals did not hold,** and all three missed `lock_to_credit_p99`, `order_p99`, `cancel_p99` and `served_min`. Run 7 also missed `traffic`.
The two clean audits confirmed 7.5 million receipts. In run 7, 147 observations came too late to be judged.

- **The faults themselves cost little.** A new leader led within 0.4 s of each cut. In run 8, the order p99 was 0.58 s for one second after the cut, and at most 0.18 s after the power loss.
  The restarted replica had loaded its snapshot and was sound within 1.3 s, in all three runs.
- **Run 8 fell behind from second 65,** when the zone had come back and the liquidations were at their height. Its leader's blocks took 0.82 of each second. The restarted follower served almost no feeds, and two others sent 270 and 200 MB/s.
  Its slowest locks spent 1.5 s before their own ledger's block, though those leaders had cores to spare. That wait was not traced. No run had gateways without faults, so their costs are not told apart.
- **Two cores are too few for 15,000 connections here.** In run 1 those machines were full before the crash, at 45,000 orders a second, with 0.4 of a core in the tunnel. The one gateway with only shared connections used a third as much.
  A likely part of the cost is that each client asks for a mark every second.

### A refusal through a gateway is slow

The default Rust client [does not take a gateway's word](trusting-a-gateway.md) that an order was shed. It waits out the order's 3 s deadline, and then asks for a replica's signature on the outcome.
In run 7 the leader shed 37,000 to 55,000 commands a second, and most of those questions got no answer in time. So 17.4 million orders ended as `outcome_unknown`, against 9.7 million as `overloaded`. The median order took 26 s.
Both the waits and the unknown outcomes began before any fault. Clients also reconnected 1,482 times because their feeds ran late. The median lock still gave margin in 115 ms, but the slowest waited 44 s for their feeds.

Shed orders are now [revoked](revoking-shed-orders.md), and clients no longer [flood the followers with reads](rereading-the-listings.md). These runs were not repeated.

### The audit reported lost receipts

Run 1's violations were all `acknowledgement_lost`, and began at block 7,112, long before the cut at block 19,067. A replica that is asked about an expired command answers `deadline_passed` between blocks,
naming its last one. The client passes that on as the command's receipt, and the audit required every receipt to be in a block.

The audit now accepts such a receipt if the block that it names has its stamp, that stamp is past the deadline, and the command was never decided.
The test is `an_expired_command_need_be_in_no_block_but_must_have_expired_without_running`.
The cause was found by reading the code, since run 1's report does not give each receipt's outcome. Runs 7 and 8 then had 661,000 refusals of that kind, and no violation.

## Without gateways or faults

Every audit was clean. "Off" is the same program, with the path of `/proc/thread-self/schedstat` altered so that the machine never counts as full. Threads are the leader's mean for a block, during the liquidations, or throughout `tenfold`.

| Run | Scenario | The rule | Served, % | Lock to margin, ms | Order, ms | Cancel, ms | Proof, ms | Slowest seizure, s | Threads | Missed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | `cascade` | On | 97.4 | 57 | 660 | 216 | 54 | 1.1 | 1.1 | `served_min` |
| 6 | `cascade`, while machines were being added | On | 96.4 | 83 | 1,012 | 313 | 74 | 1.0 | 1.0 | `served_min` |
| 10 | `cascade` | On | 96.6 | 81 | 1,012 | 350 | 64 | 1.0 | 1.0 | `served_min` |
| 9 | `cascade` | Off | 98.9 | 65 | 746 | 208 | 60 | 1.1 | 2.0 | `served_min` |
| 3 | `worst-day` | On | 32.8 | 75 | 148 | 158 | 61 | 2.01 | 2.3 | `cancel_p99`, `seizure_max`, `served_min`, `traffic` |
| 5 | `worst-day` | Off | 39.2 | 130 | 162 | 236 | 69 | 1.8 | 3.6 | `order_p99`, `cancel_p99`, `served_min`, `traffic` |
| 12 | `worst-day --scale 0.4` | On | 92.6 | 565 | 832 | 565 | 56 | 1.2 | 2.9 | `lock_to_credit_p99`, `order_p99`, `cancel_p99`, `served_min` |
| 11 | `tenfold` | On | 26.3 | 226 | 176 | 230 | 228 | 1.8 | 1.5 | `served_min`, `traffic` |

**The rule does withhold helpers from a leader that has cores to spare.** In `cascade` the leader's executing thread waited for 25 to 29% of the time that it ran, while under five of the machine's eight threads were busy.
That is past the rule's 10%, so it got almost no help. In `worst-day` the followers had 4.2 to 5.3 threads a block.
With the rule off, both scenarios served more, and `worst-day`'s tails were longer. That rests on one run of each, and different machines led the two of `worst-day`.

**`cascade` missed its 99% in all four runs,** and its goal of 40 ms. `711f518a` [served 99.1 and 99.4%](worst-day-on-separate-machines.md) on other hosts, with locks twice as slow.

**`tenfold` is missed.** The venue served 105,000 of its 400,000 orders a second, and the ledgers all 30,000 lien operations. The leader had 1.5 threads a block, and its followers 4.1 to 5.3. A replica held about 7 GB.
