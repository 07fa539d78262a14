# Leads, and changes that nobody has checked

A lead is a suspicion from reading, or from one run. It is not yet a [bug](bugs). The README lists the bugs that are known to be open.

## Leads

Money:

- The only holder of an asset with no price may be able to keep the fund's survey blind, by locking and releasing, and so hold up liquidations.
- A short outage just before the 30 s wait ends may give a last seizure that counts all the other collateral as nothing.
- In `long-sleep` the books stay thin after the wake-up.

Replicas:

- `Endorsements::trusted` never forgets a key, so two retired identities of different seats may still sign a snapshot.
- A snapshot with two signatures, one of a holder that the file has dropped, waits for the next cut.
- `is_restored` is lost on a restart after a backup was set aside. `State::accept` drops a survivor's records across a restore.
- A stranger may make four replicas sit out, so that a sick fifth stays leader. A wrong MTU on all five may rotate leaders.
- A slow leader that never stands still keeps its place. A cold start's floor can be held by one absent replica.
- A stray second process may stop a ledger that has only three replicas up.
- An outvoted replica serves `committed` reads and records until it hears the leader.
- Nobody has tried `records/` deleted under a running replica, or hand-made proofs, notices and snapshots' signatures for another ledger.
- Once, on an overloaded machine, the venue was not healthy 60 s after all five restarted.

Clients and tools:

- `lock --json` and the keeper take a lien's first events, so an earlier top-up that is still in flight may be reported as this one's.
- At a round trip of 300 ms, 30 of 2,679 proofs took over 2 s, nearly all around elections. Reads at gateways stalled for 3 to 5 s after cuts.
- With `patience=2` and three gateways, `collateral` once raised `Unreachable` while a ledger was down.
- A new proposal against a ledger of version 2 prints "Unexpected variant tag".
- Reporters with long deadlines may be refused for up to a minute after the upgrade.

## Checks that are looser than the rule

- The checker's `seized_only_what_is_owed` allows initial margin for any lapse's seizure while any price is in doubt. No doctored record tests that.
- The audit does not check that a claim in doubt pays no margin unless used credit has lapsed, and `may_be_in_grace` is too wide.
- Worked example j has no scene with a dark link. No test refuses a payment while the replicas cannot be reached.
- `seeds.rs` runs up to 400 seeds until one confirms a price.
- Tests that lack `strace` or `tokio_unstable` return early, and show as passed.

## Fixes that no independent check has tried to break

- Money: locks after a fall, locks before a first price, late stops, the bound on makers, and the allowances for them in the audit and the search.
- Replicas: outages across a reboot, the watchdog's later rules for rejoins and large packets, J7, J9 and J24, and given-up backups of version 2.
- Clients: renumbered ids, resumed records, order across a re-election, unfinished requests, and the gateway's later changes to feeds.
- The dashboard, what-ifs, and the later changes to the oracle, the command line and converted histories.
- Checks: a drill's limits on traffic with stale links, which fall with the square of the share that was judged, chosen after `long-sleep` missed the
  unscaled limit. The checker's bound on an outage. The counts of retries. The tests of P5 in simulated time, which no planted fault has yet failed.
- Changed tests: `the_default_cap_is_fixed_in_units_at_the_first_price`, `bars_read_as_their_closing_prices`, `replicas_that_were_slow_to_load_…`,
  `a_backup_of_a_history_that_the_survivors_gave_up_yields_to_them`, the reboot test in `clock.rs`, and the tests of MACs, which moved to the venue.
  Simulator seed 257 hung until the simulated operators kept their file current, and that cause is not confirmed.
