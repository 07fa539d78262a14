# Leads, and checks that are loose

A lead is a suspicion from reading, or from one run. It is not yet a [bug](bugs). [Known issues](../docs/known-issues.md) lists the bugs that are known to be open.

## Leads

Money:

- In `long-sleep` the books stay thin after the wake-up.
- In one run of `cascade`, 473 of 20,000 accounts that the drill meant to breach did not. The audit was clean.
- A sweep asks each holder only once, so one may keep some cents of gain while another pays.
- On an overloaded machine, a record of requests across distant leaders had a home release end as `release_expired`, which nobody traced.

Replicas:

- After a restart in a crash, the leader's first commit can wait about 0.8 s, probably for the cuts that five replicas write to one disk.
- `lagging-relays` may be slower since seizures ceased to put cuts off: 2.5 to 3.2 s against 2.0 to 2.9, on different machines.
- One of 136 random topologies committed blocks and made no certificate. It did not repeat.
- Looking up a key on a hung disk blocks the signer. Proofs that are admitted before a term's first block has run skip the wait for an echo.
- A gateway whose own path to a leader loses large packets does not ask for another leader.
- On a starved machine, `slide`'s `order_p99` rose from 130 to 235 ms with the last changes. Closing the leader's window sooner may be why.
- After a power cut at full size, every claim gets two events within a second or so. That has not been measured.
- A busy leader whose answers about its status take over 0.5 s may hand over every 35 s. A wrong MTU on all five rotates leaders, ever more rarely.
- A relay that starts a round trip of 300 ms from a ledger needs up to 2.6 s for its first proofs. A blocked client port on the venue's leader holds some past 2 s too.
- With a fault at some leader every few seconds, on an overloaded machine, 1.2 to 2.6% of proofs took over 2 s.
- With a wrong MTU, a real relay's stalls come about 12 s apart, so the leader moves after 28 to 40 s where the simulated test takes under 15.
- Once, on an overloaded machine, the venue was not healthy 60 s after all five restarted. Slow disks can explain it: in simulation, syncs of up to 2.5 s took 17 to 97 s.
- With syncs of 3 s, a handover's election often takes several rounds.

Clients and tools:

- Strangers can take a gateway's 64 readers of records, and perhaps its ports.
- `keeper run` may wait out its patience on a ledger that dies between its read and its top-up, and so delay the others.
- During an outage of the venue, queued what-ifs wait up to 40 s, and most get `overloaded` where `unavailable` would be truer.
- `drill = true` in a real deployment's file is believed if a replica also has `--drill`. The fingerprint shows the edit.

## Checks that are looser than the rule

- The checker's `seized_only_what_is_owed` allows margin in any grace.
- The audit only bounds a restored ledger's top-ups, and waits up to 8 s when it cannot tell whether a link is awaited. From an export, it misses one overdraft of the outflow limit.
- The audit cannot be sure that a link which was dark before an election is awaited, so it allows either.
- No planted fault has failed the tests of P5 in simulated time. `persist` and a drill's loading count no retries.
- Drills trust their gateways, so they never check a refusal's signature.
- No corpus case shows two branches of `ProposalsExpireOnChange`, which write only what version 2 never stores. `version_2_notes_no_changes_that_a_restart_before_the_upgrade_would_lose` covers them.

## From the check of sub-accounts and order options

These come from reading, and none has a test.

- The audit does not catch a trailing stop that never moves, or a margin call that never comes. Only the test `histories_of_firms` checks those. Nor does it count small holders or require deposits.
- Legs of resting entries can take an account to three times its limit on orders. Waiting moves can take an owner 10,000 liens past its limit.
- A key whose approval as an agent is refused in a block can still hold up that account's later commands in that block.

## From the check of every promise

- On starved processors, a restarted gateway's history stood still on one ledger for 38 s, while that ledger kept electing. It caught up with no gap.
