# Leads, and checks that are loose

A lead is a suspicion from reading, or from one run. It is not yet a [bug](bugs). [Known issues](../docs/known-issues.md) lists the bugs that are known to be open.

## Leads

Money:

- A vault's stolen float may hold its successor back for 7,200 blocks, by naming as its owner whatever address an endorsement recovers to. Until the new float starts, it may also forge failures or an unknown payment.
- A follower of the chain takes any refusal but `Busy` and `Unreachable` for a replaced block, and forgets all that it has checked.
- In `long-sleep` the books stay thin after the wake-up.
- In one run of `cascade`, 473 of 20,000 accounts that the drill meant to breach did not. The audit was clean, and fifteen later runs did not repeat it. Loading silently gives up on unfilled orders, which [may be why](recovering-from-overload.md#accounts-that-did-not-breach).
- A sweep asks each holder only once, so one may keep some cents of gain while another pays.
- At a lien's end: after a rise, the fund's value counts a gain on provisional seizures that settling will hand to their owners.
- At a lien's end: a provisional seizure's correction may land late with under a window of lag.
- A second power cut keeps a dispute's used-up time. A reporter that was not heard before a cut still counts toward the majority that times it.
- Three power cuts about 7 s apart fired dead-man's switches that had hours left.
- At a lien's end: a hold in flight on a ledger that is lost for good may leave its owner's cash provisional for ever.
- A lapse whose close waits for a spared maker is sealed that much later, which comes off its window: 4 s, or up to 34 s if a ledger keeps changing leaders.
- On an overloaded machine, a record of requests across distant leaders had a home release end as `release_expired`, which nobody traced.
- Flapping feeds may restart a write-down's wait without end, and repeated outages the wait for a suspect leg.
- `backing` may offset provisional cash against an unrelated overdue seizure.
- A write-down may take cash from a last seizure of version 4 as if it were a gain.
- A bid that is cancelled and placed again in each block's first round counts for funding, although only the takers after it could meet it. Dust spread over many accounts may get a bystander's small orders cancelled.
- One block clears all covered shortfalls, and one moves every switch after an outage, outside the work budget.
- An agent's direct close may be refused behind 1,000 of a relative's orders.

Replicas:

- After a restart in a crash, the leader's first commit can wait about 0.8 s, probably for the cuts that five replicas write to one disk.
- `lagging-relays` may be slower since seizures ceased to put cuts off: 2.5 to 3.2 s against 2.0 to 2.9, on different machines.
- One of 136 random topologies committed blocks and made no certificate. It did not repeat. In simulation, none of 342 patterns of two-way cuts did so.
- A flood of payouts from unfunded keys got a quiet maker's orders refused.
- On a collateral ledger, each sub-account and an expired keeper may get a share of turns of their own.
- Three slow standbys of one replica may keep cutting off each other's seeds. A standby asks only once whether the ledger has its old copy's blocks.
- On a starved machine, `slide`'s `order_p99` rose from 130 to 235 ms with the last changes. Closing the leader's window sooner may be why.
- After a power cut at full size, every claim gets two events within a second or so. That has not been measured.
- A busy leader whose answers about its status take over 0.5 s may hand over every 35 s. A wrong MTU on all five rotates leaders, ever more rarely.
- A relay that starts a round trip of 300 ms from a ledger needs up to 2.6 s for its first proofs. A blocked client port on the venue's leader holds some past 2 s too.
- With a fault at some leader every few seconds, on an overloaded machine, 1.2 to 2.6% of proofs took over 2 s.
- With a wrong MTU, a real relay's stalls come about 12 s apart, so the leader moves after 28 to 40 s where the simulated test takes under 15.
- With syncs of 3 s, a handover's election often takes several rounds.
- A leader that logs a falling version still stops every replica.
- A liar may be able to restart three followers at will, by announcing an unreadable block as committed and then replacing it. They would then believe the offset that it has logged.
- Signing costs the leader's serving thread 0.8 µs a receipt, or 2 µs in JSON, in a test build. `cascade` has not been timed through gateways with and without it. Before 500,000 orders a second, it needs fewer allocations or the pool.

Clients and tools:

- When a relay stops just before a fall, a keeper covers in about 3.5 s, where it took 2. On a very busy machine a gateway took 2.15 s to leave a frozen follower.
- `backing` allows a fixed 5 s of clock skew.
- A gateway reached 1.3 GB under reduce-only orders on 1,500 connections.
- `test_ccxt_trades_and_reports_a_symbol_by_its_present_id` failed once at a load of 290, and its traceback was lost.
- While the venue is down, a collateral statement counts a retired ledger as silent.
- A reporter that goes on reporting some prices and drops others is not named as silent.
- `lock` and `top-up` learn from the feed how much the venue sent back, and the keeper then rests that asset for 10 minutes. A gateway can fake that.
- The clients' marked reports only served the activation of version 4, which no leader does now.
- Rows that someone has crafted on a replica's disk may overflow `count_reserved_legs`, and stop it while it loads.
- `--found` may set a sound folder aside during a read error.
- With no leader at the venue, a gateway whose clock is slow may repeat the ids of a history that has just stopped.
- Seed 149 of the money search's `only_an_outage_of_a_window_leaves_bad_debt` fails. [By its trace](money-search.md#version-6-with-a-sharded-follower-and-a-restart), the check is stricter than the rule.

## Checks that are looser than the rule

- The money search excuses a grace for a tenth of the seizure window, where the rule allows 30 s. Some tests of short reserves assert only version 7's rule, although version 6 still runs.
- The audit lets one reporter's word vouch for new units, where the venue needs a majority. It also allows a last seizure from a retired ledger's lien at any time, since no record gives that bound.
- A repair's statement that differs in any row lets the audit accept the early settling of every held unit on that ledger.
- The governor's test of a long search covers only a pause, and not paced background work.
- Only the simulator's seed 39359 checks that an older base outlives a second restore.
- Three tests of records went with the replicas' records, and have no direct successor: a disk that is full for a moment, no snapshot while stopping, and a torn write.
- A resumed audit asks for a seizure before expiry only from accounts in breach, since `may_keep_idle_claims` rests on a flag that is not saved.
- The checker's `seized_only_what_is_owed` allows margin in any grace.
- The audit only bounds a restored ledger's top-ups, and waits up to 8 s when it cannot tell whether a link is awaited. From an export, it misses one overdraft of the outflow limit.
- The audit cannot be sure that a link which was dark before an election is awaited, so it allows either.
- No planted fault has failed the tests of P5 in simulated time. `persist` and a drill's loading count no retries.
- The page's tests repeat a command that missed its deadline. Python's other than CCXT's, and the command line's, repeat stale refusals.
- Neither the audit nor the money search checks that a release leaves later top-ups.
- Drills trust their gateways, so they never check a refusal's signature.
- No corpus case shows two branches of `ProposalsExpireOnChange`, which write only what version 2 never stores. `version_2_notes_no_changes_that_a_restart_before_the_upgrade_would_lose` covers them.
- No corpus case notices the branch of `ClosedUntilReopened` in `forgotten_ledgers` when it alone is forced.
- The audit does not check that a fired order cancels those of its own orders that it may.
- `a_replica_that_an_override_went_without_replays_and_reads_none_of_the_lost_blocks` passes even if feeds keep their recent blocks when a state is loaded. It does so with and without its wait for the reopening.

## From the check of sub-accounts and order options

These come from reading, and none has a test.

- The audit does not count small holders or require deposits.

## From the work on 0.6.0's speed

- In one `failover` of `6e4fec3e`, with a core stolen on average, the venue served under half of its orders for two seconds. That was six seconds after its last killed leader had returned with an empty disk, and was not traced.
- `backing --full` failed in 4 of 177 calls just after replicas had restarted or rejoined empty, with "this replica does not have those messages". So did 0.5.0's.
- After three replicas were down for 7.5 s, commits resumed up to 2.6 s after their restart, and 3.1 s in 0.5.0.
- `orders_that_expire_while_they_wait_for_their_check_are_shed_unchecked` failed twice in about 600 runs: an answer after the first shed one was not `overloaded`. Its runtime is not seeded.
- A replaced float that has logged no tampering has no limit on its handover. A guard from its set-up, or a threshold of one with a stolen key of the gate, could hold it up.
- No test on real processes has put a forged command inside a committed block, since an honest leader refuses it first.

## From the check of every promise

