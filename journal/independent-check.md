# Checking the promises from outside

## The problem

The audit reads the ledgers' records with the product's own types and client, so it cannot see a fault in what a user is
told. `checker/` was written from the docs and `/openapi.json` alone. The product's source was read only afterwards, to
find causes.

## Choices

- **The drill supplies the load and the replicas' faults.** Cutting a replica off needs the drill's hook in its network.
  The checker owns the gateways and one relay, and takes the folders over for a power cut and a blackout.
- **Linearizability is checked twice:** by block numbers, which is cheap and covers every read, and by a
  [search for an order](#a-search-that-ends), which believes no block number.
- **Altered records are made from a fresh run.** A true record is 1.6 MB compressed, and a committed one would go stale.

## What it found

| Fault | How it showed | Fix |
| --- | --- | --- |
| Over HTTP, `outcome_forgotten` came as a 409 with a block, which the API defined as a final refusal. A client that believed it could sign again and pay twice | The checker had made an exception for that code, from docs/protocol.md. Held to docs/api.md alone, `resends_agree` objected 158 times in one small run | It is a 410 whose `retry` is `check`: `a_result_that_is_forgotten_is_never_reported_as_a_refusal` |
| A replica that was still replaying its log could win an election, and nothing deposed it | At full size a 1.5 s stall became 20 s without a working leader, while another replica was up to date | It hands over to one that has executed into its term: `a_winner_that_is_far_behind_in_executing_yields_to_one_that_is_ready`, which waits 20 s without the fix |
| `deadline_too_far` is not a definite refusal: another copy of the same bytes can run once the deadline is within 60 s | By reading the gate, after the first fault | Only in the docs. A definite answer would need a "not before" time in the signed command |

The signing page was enough as it stood: the first command that the checker sent was accepted. The API's page did not say
how long results are kept.

## Runs

All on one shared 32-core machine, with a load average of 80 to 190 from other work.

| Run | Load that was answered | Result |
| --- | --- | --- |
| Full size, seed 1, before the fixes | 12,135 of 40,000 orders/s | No check objected. One fault could not be staged, for want of a leader |
| Full size, seed 1, after them | 7,604 of 40,000 orders/s | 26,683 commands and 28,214 reads passed every check but `proofs_land_in_time`: one of 35 proofs took 3.8 s. It was sent 16 s after all five were restarted, when the starved venue was still replaying |
| Full size, seed 2, at e7ae04c | 13,062 of 40,000 orders/s | Clean, over 24,950 commands and 25,807 reads. The slowest of 62 proofs took 1.5 s. The venue again answered no order for about 20 s after all five were restarted |
| Scale 0.05, seed 4, timed | 2,000 of 2,000 orders/s | Clean. The slowest of 76 proofs took 106 ms |
| Scale 0.002 on two cores, seeds 1 to 3 | 80 of 80 orders/s | Clean, in 120 to 124 s |

| Planted bug | The checker's own checks that objected |
| --- | --- |
| Credit without the haircut | `credit_within_haircut`, `margin_covered` |
| Credit from the last seen height | `credit_ends_before_expiry` |
| A release without a proof; a seizure run twice | `claims_backed`, `released_only_when_dropped`, `seizures_execute_once`, `ledgers_agree` |
| An acknowledgement before the commit | `one_chain`, `real_time_order`, `balances_linearizable` |
| New risk on a stale link | `no_new_risk_in_a_blackout` |
| Heights that race after a stall | `heights_paced` |
| A payout from an unconfirmed seizure; no rejoin rule | None, and nor did the drill's audit in these runs |

## A second check, by a model that wrote none of the code

Full size, seed 1, once for each build, with a limit of 480 s. The machine was not quiet: a build ran beside the first,
and the second began at a load average of 64.

| Build | Load that was answered | Result |
| --- | --- | --- |
| 6252ecd | 28,128 of 40,000 orders/s, and all 3,000 lien operations/s | **No verdict from the command,** which was still judging at the limit. Judged afterwards, 49,318 commands and 48,547 reads over 41 faults drew no objection, and the drill's audit was clean. The slowest of 103 proofs took 84 ms |
| With the changes of 177e703 and bd0d753, built just before they were committed | 34,897 of 40,000 orders/s, and all 3,000 lien operations/s | **No verdict from the command,** which was ended after about a minute of judging. Judged in the same way, 47,752 commands and 46,367 reads over 41 faults drew no objection, and the drill's audit was clean. The slowest of 165 proofs took 290 ms, and no seizure was late |

**The checker's search did not end.** In the first run, the record was saved after 278 s, and `balances_linearizable` used the other 200 s.
It keeps every possible order, and up to 35 transfers were open at once. Every other check was then run unchanged on the
saved record. A throwaway depth-first search over the same operations found an order for each of the three ledgers, in
16 s altogether (17 s in the second run). It agreed with the checker's search on 20,000 small random histories.

**In the first run, the venue served about 6,900 orders/s for long after three faults:** 7 s after a partition, about 20 s after two
replicas came back with old disks (a stall fell in that time), and the last 14 s of the load, after all five had restarted.
In all, 1.48 million commands were refused as `overloaded`. The likely cause, from reading and not from a trace, is
that a leader takes few commands while too few followers have caught up in executing (07cad12). No promise covers that rate.
The longest gap between answered orders was 8.2 s, after all five were killed. Two of the drill's 46,001 seizures were late,
as P4 allows after an outage longer than the seizure window, here 8 s. They were not traced.
The second run fell to that rate twice, for 4 s and 9 s, refused 668,496 commands as `overloaded`, and had a gap of 9.0 s.

## A search that ends

Only four clerks use each ledger's bank, so nearly all of the open transfers are ones that were abandoned. Each may run at
any moment until its deadline, or never, and the first search kept a world for every subset of them.

| Option | For | Against |
| --- | --- | --- |
| Depth first, on times alone | It found the orders above in 16 s | Refuting a false record still means trying every subset, so it would hang just when it mattered |
| Resend each abandoned transfer at its deadline, to learn its block | Simple | It changes the workload: no client would stay away for good |
| Take the order from the feeds' `balance` events | Exact where a feed has no snapshot | Snapshots come with the very faults that matter |
| **Place by blocks, and verify by the clock** | 1.1 s for 70,853 operations, with up to 38 transfers open at once | It has a limit, and could in principle object to a true record |

Only the first and last were built. An answer's block gives its place, and only a block's own commands are permuted. Between two
reads of an account, whatever the receipts leave unexplained must be the sum of some abandoned transfers. Amounts are random
to the last digit, so the smallest such set names them. The order is then checked against start and end times, overdrafts
and every balance read. So a wrong hint can raise a false alarm, and can never pass a false record. It is stricter than
before: blocks must be true too, and `committed` reads are now judged.

It accepts 1,000 true random histories, and of 1,000 altered ones it accepts none that trying every permutation refuses.
Ten alterations of a full-size record each draw an objection. A run that is cut short, with many abandoned transfers after
its last reads, can reach the limit of a million steps and fifty for each operation. It then has no verdict, and says so in seconds.

Set beside the docs, the checker had also missed that a stamp lies between a command's sending and its receipt, that lien ids
are never reused, P5 in the direction from the venue, and commands for another deployment or from an unapproved agent.

| Build | Load that was answered | Result, at full size with seed 1 |
| --- | --- | --- |
| 89f50fa | 37,609 of 40,000 orders/s, and all 3,000 lien operations/s | Clean, in 231 s, of which judging is 11 s. 51,641 commands and 52,558 reads over 41 faults. The slowest of 349 proofs took 187 ms |
| c47f715 | 39,061 of 40,000 orders/s, and all 3,000 lien operations/s | Clean, in 221 s. 48,321 commands and 48,557 reads over 41 faults. The slowest proof took 101 ms. One seizure was late, as P4 allows: it was issued in the blackout |
| de45155, with seed 3 | 39,866 of 40,000 orders/s, and all 3,000 lien operations/s | Clean, in 213 s, on its only run. 53,328 commands and 53,566 reads over 41 faults. The slowest of 324 proofs took 87 ms, and none of the drill's 63,440 seizures was late |
| 0bf6d47, with seed 4 | 38,828 of 40,000 orders/s, and all 3,000 lien operations/s | Clean, in 241 s, on its only run. 49,258 commands and 49,383 reads over 41 faults. The slowest of 317 proofs took 85 ms, and none of the drill's 63,290 seizures was late. Two of the checker's own were, as P4 allows: both were issued in the blackout |
| 68e015b, with seed 5 | 39,349 of 40,000 orders/s, and all 3,000 lien operations/s | Clean, in 245 s, on its only run. 50,696 commands and 50,992 reads over 41 faults. The slowest of 273 proofs took 58 ms. Two of the checker's own seizures were late, on liens that had expired, and were not traced further |
| 5c89f01, with seed 6 | 39,299 of 40,000 orders/s, and all 3,000 lien operations/s | Clean, in about 250 s, on its only run. 49,562 commands and 50,194 reads over 41 faults. The slowest of 343 proofs took 76 ms, and none of the drill's 63,907 seizures was late. Two of the checker's own were, as P4 allows: both were issued in the blackout |
| 1cac0bb, with seed 7 | 39,671 of 40,000 orders/s, and all 3,000 lien operations/s | Clean, in about 230 s, on its only run. 51,457 commands and 52,022 reads over 41 faults. The slowest of 306 proofs took 152 ms, and none of the drill's 64,905 seizures was late. One of the checker's own was, as P4 allows: it was issued in the blackout |
| 2a59484, with seed 8 | 39,167 of 40,000 orders/s, and all 3,000 lien operations/s | Clean, in 233 s, on its only run. 51,141 commands and 51,467 reads over 41 faults. The slowest of 297 proofs took 43 ms. With the faults taken in, the drill's proof p99 was **3.85 s, which misses P5's two**. The likely cause, not traced, is the replay after all five were killed, which P5's limits leave out. The drill served 95.5% of orders, with a longest gap of 7.35 s, and over 1% of releases never finished or were told to try again. Its audit was clean, and none of its 63,433 seizures was late. One of the checker's own was, on a lien that had expired, and was not traced further |

The checker times proofs only away from faults. The drill's own figures for de45155 take the faults in: 97.9% of orders
served, a longest gap of 5.1 s when all five were killed, and a proof p99 of **2.06 s, just over P5's two**. The likely cause, not
traced, is the replay after that restart, which P5's limits leave out. Over 1% of releases never finished or were told to try again.

At 0bf6d47 they were worse: 95.0% served, a gap of 8.3 s at the same fault, and a proof p99 of **4.15 s, twice P5's two**, again with
over 1% of releases unfinished or told to try again. The venue answered no order for about 6.5 s after its replicas were started, so the
likely cause is the same. Loading took 21 s against 11 s, and the drill and the relays too used about half as much processor time again.
That suggests a slower machine, but one run of each, with different seeds, cannot rule out a slower build.

At 68e015b the venue answered no order for six whole seconds of the drill's log after all five were killed, against seven at 0bf6d47,
and in both runs for one more during a stall. The slowest proof of a release took 48 ms, against 15. The drill's share served, proof
p99 and late seizures were not read from the record, so **the miss of P5's two seconds above is not shown to be gone.**

That build lets orders give way to a late backlog. They did not dip when the relays came back, so the run says little about that change. It was
read, and no broken promise, overflow or missed wake-up was found. Prices are never held, but cancels wait with the orders. The 3 s bound
is for each backlog, and starts again once its lane has emptied, so repeated bursts on one link can hold orders for most of the time.

At 5c89f01 the miss is still there. The drill's audit was clean, with 96.5% of orders served, a longest gap of 7.7 s and a proof p99 of
**3.80 s, against P5's two**. Over 1% of releases again never finished or were told to try again. The record has no time for each of the
drill's proofs, so the cause is inferred from its log: the late ones belong to the kill of all five replicas of every ledger. The venue's were
started after 1.1 s and answered nothing for 6.6 s more, and for about the last four of those the collateral ledgers were taking 3,000 lien
operations a second. At no other fault did orders stop for even two whole seconds. P5's limits leave out that replay, and the README says so.

At 1cac0bb the drill's audit was clean, with 97.6% of orders served, a longest gap of 6.65 s when all five were killed, and a proof p99 of
1.17 s, within P5's two. With the faults taken in, the p99 was 6.3 s for an order and 5.3 s from lock to credit, and **over 1% of releases again
never finished or were told to try again.** It is one run with a new seed, and de45155 missed with a shorter gap, so it does not show that the
earlier misses of P5 are gone.

## Defaults and caveats, read again

Every warning in the docs and the command line was read with one question: what happens to someone who does just what the page
says? The faults were nearly all in the operators' procedures, which no load or simulated fault reaches.

| Fault at 89f50fa | How it showed | Now |
| --- | --- | --- |
| A proposal holds a whole value, filled in when it is drafted | Of two new markets proposed together, the second took over the first. A change of fee put a margin back from 20% to 10% | `submit` refused an outdated one, and [now the ledger does](#a-third-reading) |
| "If one survives, start all five as they are" | With the survivor behind, an acknowledged lien vanished and its id went to another owner, with no override | Three empty disks wait for a restore or an override |
| A proposal of former operators got a `quorum_short` receipt, and ran later with more signatures | `tidewater audit` exited with 3 | It gets no receipt |
| Exit status 1 means that nothing changed | A transfer whose output went to a full disk moved the money and exited with 1 | It exits with 4 |
| A mint could go to a key for which anybody can sign | `--to 000…0` was accepted | The leader refuses it |
| A price report waited out an outage, and then counted as new | By reading | Both clients give it 2 s |
| Whoever joined the charters could add a ledger, and every party's check passed | By reading | `init check` takes all the charters |
| "A lien lasts at least as long as was asked" | By reading: it can be one `pace` short | The docs say so |

The first five were shown on a local cluster, and tried again there after their fixes. The storage, network and state machine
adapters, the rejoin rule, batch verification, excerpts, sync and rename, the clocks, TLS and the WebSocket were read again at
89f50fa, with no mismatch found. Reading the later changes to them found two more.

| Fault | Now |
| --- | --- |
| A fetched snapshot could be of a later term than the saved vote. `openraft` takes any index below its commit for a match, so a deposed leader could append older entries after it | The replica enters that term first (4f38360) |
| Notices of where a ledger's replicas are were checked from the founding keys, and taken from any one replica of a linked ledger. So retired keys could unseat replicas | Narrowed (cb97ff6). A replica with a state goes by its current keys. Others need three replicas of the linked ledger, but learn who those are from one, which `docs/guarantees.md` gives as a limit |

## A third reading

Two models that wrote none of the code read 6ab8316: one its defaults, caveats and design, and one its use of `openraft`, `ed25519-zebra` and
`lz4_flex`, with their sources open. TLS, the WebSocket and RFC 6962 were read from memory of their contracts this time. Neither found a way to
lose an acknowledged write without an operator's mistake. Four of their findings had been known, and left with a warning.

| Fault | Effect | Now |
| --- | --- | --- |
| Only `operator submit` checked that a proposal was current | Sent over HTTP or in a race, one could take over a market, replace an issuer or restore a retired key | The ledger checks as it applies each operation. The reviewer's place for it, where a block's commands are first judged, would have passed two rivals in one block |
| `refresh --proposal` wrote an unapproved holder into the deployment file | A sitting replica that was restarted with it would unseat the true holder | `replica --proposal` holds it in memory, and only for the keys that it names |
| `init check` with one charter passed an uninvited ledger | The venue would give credit on that ledger's word | Every ledger needs a charter |
| A replica that took over 2 s to load checked notices from the founding keys | Retired keys could unseat it | It asks for none until its state is loaded |
| `/readyz` gave 200 from the first block that a follower replayed | A rolling upgrade could have three replaying at once | It passes the barrier of a linearizable read |
| A hung follower's open stream put off every purge | The healthy leader's disk would fill | The stream fails after eight snapshots. A deadline, which `openraft` suggests, would resend 16 MiB at each try and could stall a thin link for good |
| Unwritable records made the next snapshot fatal | A replica stopped for the sake of records that four others hold | The snapshot waits 30 s, and goes ahead |
| A failed sync of records was retried and believed | A later reboot could lose them at that replica | The newest file is written again at each opening |
| Records were unpacked by a call that may panic, and that accepts an overstated length | No panic was shown | `decompress_into`, with an exact length |
| A backup copied the `retired` mark | A restored replica, when replaced, would stop before three others knew | It is left out |
| Nothing bounded how often orders gave way to backlogs | Bursts could hold cancels for most of the time | [3 s in any 10](relay.md#orders-give-way) |

Each has a test. Three things remain. An operator command whose request id was built by hand, with no digest, runs unchecked, because the logs of
0.1.0 hold such commands. Replicas that start together [may fetch one snapshot](review-design.md#left-as-it-is) before it is compared. And a block that is
in flight when all five machines sleep [leaves a window](old-state-after-a-stop.md) of one `pace`.

## Fault tests that their authors changed

Each was judged by reading the change and the code around it. None was run for this. All 43 tests that
`docs/guarantees.md` names exist, and none is ignored.

| Change | As strict? | Why |
| --- | --- | --- |
| The simulator never replaces one seat of each ledger (a2b47b4) | **No: fewer faults.** It avoids a real limit | A client whose file lists only replaced replicas cannot find the ledger. No seed now replaces all five, so safety after that is not simulated either. Only two of the six failing seeds were read |
| Its operators step in 8 s after healing (a2b47b4) | **For safety, yes. For recovery, no** | The audit and the 30 s to recover are unchanged, but a ledger need no longer recover unaided. The step is taken if any seat was ever replaced and any replica is in doubt, and it restarts all five, so it could hide another wait. Only one of the five failing seeds was read |
| `relay_lag` joins what it releases (8c14c5f) | **No: an easier load,** changed after `lagging-relays` missed | Every message is as late as before and all arrive, as a scenario asks. It is a fair model, since a real relay has at most 32 proofs unanswered and joins the rest. But the hook comes after the relay's own joining and never makes it wait, so the shorter drain is the hook's doing and no evidence of a faster product. The old form's miss was not shown to be fixed, so the change was reverted |
| The round-trip test of the drill's network (583a34a) | Yes | It required two round trips to differ by exactly 40 ms. It now requires one to take exactly 40 ms, on a network with no delay, which also rules out a fixed overhead |
| The tutorial test's clean-up ignores a failed `kill` (869eed9) | Yes | Only the trap's status is ignored. A failed command still fails the script, and the assertions are the same |
| A replaced replica ends with `replaced`, not `stopped` (506bab8) | Yes, and stricter | 67a7eb2 gave that end a code of its own, so stopping for any other reason no longer passes |

Both limits behind the first two have since been removed (1553392, e26f09d), and the simulator has its faults back. Three tests
changed with that work.

| Change | As strict? | Why |
| --- | --- | --- |
| The simulator starts a successor when it is proposed, and not after the commit | Yes, and stricter | It follows the runbook, both holders now run at once for longer, and no operator steps in |
| The leader with a damaged snapshot serves a follower that fell behind, and not a wiped one | Yes | A wiped one now fetches from any peer, and would never make the leader read its file. The assertion is the same |
| The client's scripted replacement raises the generation | Yes | A ledger refuses one that does not |

### The last changes, from 5e67099 to 1a30d86

These were read, and not run. No wrong answer or broken promise was found. Every test and check that `docs/guarantees.md`
names exists, none is ignored, and it names every one of the checker's checks.

| Change | As strict? | Why |
| --- | --- | --- |
| `bare-majority` asks for 1,000 liquidations, after a run gave 1,821 against 2,000 (4cda672) | **No, though 2,000 was wrong** | A model of the file's 9,750 longs, at 5% maintenance margin and with no trading, puts 1,810 ± 50 in breach. A bound of 1,000 passes with 45% of them missed, and the audit's patrol sees only debtors who are left waiting. This review proposed 1,500 and 2,200 without a run, and that most was wrong too: it did not allow for the population that the file's seed draws. The bounds are now [1,650 and 2,500](new-scenarios.md#five-more) (f9cf9ad), stricter on both sides than 1,000 alone |
| The test of deadlines rounds to the nearest second, and not down (314a9cc) | Yes | The window is still one second wide, and now ends half a second sooner |
| The drill times its own delay where a command is signed (9e9a7c6) | Yes, and stricter | That adds the wait for the thread. A command that is never sent or never answered gives no sample, but counts against `traffic` or `served` |
| The drill has more senders, which read all waiting feed items in a turn (9e9a7c6) | Yes | The load is the same, and times still run from when an operation was due until a trader's feed shows it. But the fall in the credit p99 that follows is the client's, and no evidence of a faster venue |

| Found at 1a30d86 | Effect |
| --- | --- |
| `execute` gives its second signing a whole new life | A command can run up to twice its `deadline` after the call. Fixed in f1c9ba9 |
| The docs' 1.7 intervals of replay assume that the five snapshots are evenly spread | After all five have restarted from one snapshot it is 2.5, as the docs now say |
| A block executes in no simulated time | No seed puts a snapshot off |

### The fixes of the third reading, from 6ab8316 to 5c89f01

These were read by a model that wrote none of them, and not run. All 118 tests and 35 checks that `docs/guarantees.md` names exist, and none
is ignored. P1 to P6 and each promise in the README have a test there. The other pages were searched for promises, and not read whole.
The page has no row for what `docs/storage.md` says of records that fail only for a while, though
`a_snapshot_waits_for_records_that_fail_for_a_while` tests it.

| Change | As strict? | Why |
| --- | --- | --- |
| Three unit tests replace the one in `lead/drain.rs` | Yes, for a rule that changed | They still give exact tenths of a second for a backlog that is in time, late and endless, and add a pause and repeated bursts. The rule itself now waits for 1.7 s, not 1.5, so it leaves P5 less room. The ten seconds are pinned only to between about 7 and 10.5. The test of the hold on a whole replica is unchanged |
| The consensus tests' state machine trims white space from the end of a block | Yes, in effect | It lets a new test fill the log and not the state. It would hide only damage that added or removed white space there |
| An outdated proposal is also sent straight to the ledger | Yes, and stricter | The old assertions stay. A resend must repeat its answer, and `submit` must refuse a proposal with no digest |
| `init check` is given both charters | Yes, and stricter | Every alteration must still be refused, and so must a smuggled ledger when either charter is given alone |
| The leader's replacement starts with `--proposal` | Yes, and stricter | The start is now the runbook's own command, and the deployment file must not change until `refresh` |
| The ledger's tests clone a proof, and sign through `sign_proposal` | Yes | The values and assertions are the same |

`lead/drain.rs` and `lead/inboxes.rs` showed no underflow and no hold without an end. A link's count of messages rises and falls with its
queues, and is reset with them. A hold is judged again at every block, and the blocks that raise the height go on during it. So it ends at
the first block after its 3 s, and **can pass "3 s in any 10" by the wait for that block**. A backlog that is over 3 s old, and never
lets up for a second, gets no more help, which P5's limits allow.

## Seed 4954

In a run of 10,000 seeds at f1c9ba9, this one failed P2's `bound_below_real_height`: the venue took a ledger to be at height 34 at most,
when 48 was final. The cause was read from the clock readings in the trace.

The simulator stepped the venue's five clocks 3,550 s ahead, but not those of two successors that were running and had no seats
yet. Once they had, three of five clocks were an hour behind the stamps, counting the one that may always be wrong.
After an outage of 3.3 s the new leader read errors of 3,550, 3,549, 0 and −28 s. The lower median was behind the last stamp, so
it went on from that stamp, as if no time had passed.

That is outside the faults that the simulator means to draw, and is the limit that `docs/protocol.md` gives. But
`docs/guarantees.md` did not have it among its assumptions, and does now.

Successors are stepped too since de45155. That change was read, and is fair: the audit and the random draws are the same, and the only
runs that it removes are ones that the simulator's page already ruled out. The product still has the limit.
The wider spacing of 766924e was read with it. It only delays a block, by at most 25 ms, and its older tests assert what they did.
It is a multiple of the time that a block takes to execute, so no seed exercises it, and it cannot be why 4954 now passes.

## Wrong guesses

- `heights_paced` at first used only the checker's clock, and missed its planted bug. It now compares stamps as well.
- The first run reported events on a feed that the history lacked. They had happened after the history was fetched, so the
  story now ends at each ledger's last read.
- Stopping relays in one direction for 11 s was meant to make liens expire, and none did. The blackout now lasts until
  chosen liens have expired.
- Faults were first in any order. On two busy cores, restarting all five took 6 s, and the next fault found no leader to
  kill. That restart now comes last.
