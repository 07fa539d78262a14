# Leads, and changes that nobody has checked

A lead is a suspicion from reading, or from one run. It is not yet a [bug](bugs). The README lists the bugs that are known to be open.

## Leads

Money:

- `take_samples` runs before a block's proven messages, so it may cancel a maker whose top-up or extension is in that block.
- A holder who renews by replacing a lien while a supply cap is full may be left with no reserve.
- A seizure may leave a whole holding counted as spent if a keeper has used its half, which would block top-ups for the hour.
- Home releases wait for any awaited price, so a flat account's may expire while one feed is slow.
- A top-up that a repair hid is listed only by the first statement after the restore, even if that one is refused.
- In `long-sleep` the books stay thin after the wake-up.

Replicas:

- A busy leader whose answers about its status take over 0.5 s may hand over every 35 s. A wrong MTU on all five rotates leaders, ever more rarely.
- With latency and overlapping faults, 35 of 1,889 proofs took over 2 s in one run. Three rebooted replicas took 3.4 s to commit again.
- Once, on an overloaded machine, the venue was not healthy 60 s after all five restarted. 79 later restarts took at most 2.1 s.
- Hand-made signatures of snapshots for another ledger have only been read about.

Clients and tools:

- A replaced replica that an old file still lists, or a rehearsal's copy, may sign a false outcome for a lying gateway. A false refusal of `amend --size` is not checked.
- Python does not try another gateway on `history_damaged` or `unknown_ledger`, and a hung last gateway still takes a whole attempt.
- Between a repair's halves, Python's `collateral()` once showed a top-up as `releasing`.
- `oracle` and `maker` may exit with 1 after they have acted.
- At a round trip of 300 ms through a gateway, the worst proof after an election took 1.9 s from the first commit.
- `operator refresh` after a restore drops the lost listings from the file, and with them the check of their order.
- A restored venue that starts a half-done repair again with the same cards is refused on a later link.
- After a restore, records that were trimmed at exactly the last kept block are taken to start at a snapshot, so no gap is named before them.
- A converted history's `/v1/liquidations` omits old deleveraged fills and names no gap. One from `ebb9798` shows an order that traded before the upgrade with no fills, marked `partial`.
- With the venue paused, the dashboard's badge flickers between `degraded` and `no answer`. Once a retired ledger is off, each collateral statement waits 3 s.
- `drill = true` in a real deployment's file is believed if a replica also has `--drill`. `fingerprint` leaves out `later`.

## Checks that are looser than the rule

- The overload test of a sudden turn to sweeps allows 380 ms where it allowed 300, and the test of a slow quorum was loosened too.
- The checker's `seized_only_what_is_owed` allows margin in any grace. Its bound on an outage has not run at full size.
- The audit only bounds a restored ledger's top-ups, and waits up to 8 s when it cannot tell whether a link is awaited.
- No planted fault has failed the tests of P5 in simulated time, and their backlog is 0.2 s of work. `persist` and a drill's loading count no retries.
- Drills trust their gateways, so they never check a refusal's signature. `set-price`'s status 4 has no test.
- Tests that lack `strace` or `tokio_unstable` return early, and show as passed.

## Changes that no independent check has tried to break

- Money: late stops, locks before a first price, the bound on makers, and an outage after which the wall clocks are behind.
- Replicas: the rules for retired keys, finding a ledger by its operators' signatures, giving way to a backlog, and unreadable summaries.
- Tools: repairs between versions, and `order`'s status against version 2.
- Changed tests: `a_reader_whose_place_is_too_old_costs_no_other_its_updates` and `the_keeper_renews_and_tops_up_until_its_budget_is_spent`, whose flakiness was
  explained by reasoning and not reproduced; `two_replicas_of_a_linked_ledger_and_retired_keys_lead_no_client_astray`; the consensus tests' wait for a first block.
