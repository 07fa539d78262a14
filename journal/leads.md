# Leads, and changes that nobody has checked

A lead is a suspicion from reading, or from one run. It is not yet a [bug](bugs). The README lists the bugs that are known to be open.

## Leads

Money:

- Held reports that come into their deadlines' range one by one may pass as a steady stream.
- Accounts that a grace excuses count toward the crowd of 1,000, so a mild breach elsewhere may skip its wait for the book.
- An order that was signed during an outage that no clock measured can run late by real time, though not by the ledger's clock.
- An amendment that reduces can lose its rest if its own side fails at a later fill.
- In `long-sleep` the books stay thin after the wake-up.

Replicas:

- `restart-in-crash` missed `outage_max` and `served_min` in its one run at full size. The cost of checking every signature is the likely cause, and was not traced.
- On a starved machine, `slide`'s `order_p99` rose from 130 to 235 ms with the last changes. Closing the leader's window sooner may be why.
- After a power cut at full size, every claim gets two events within a second or so. That has not been measured.
- A busy leader whose answers about its status take over 0.5 s may hand over every 35 s. A wrong MTU on all five rotates leaders, ever more rarely.
- A relay that starts a round trip of 300 ms from a ledger needs up to 2.6 s for its first proofs. A blocked client port on the venue's leader holds some past 2 s too.
- Once, on an overloaded machine, the venue was not healthy 60 s after all five restarted. 79 later restarts took at most 2.1 s.

Clients and tools:

- A hung last gateway takes a whole attempt in Python. Strangers can take a gateway's 64 readers of records, and perhaps its ports.
- With six elections in 5 s, a gateway's quiet feed once ended with an error.
- An oracle's source that holds a line for over 2 s after the oracle's pause still looks new, since lines carry no time.
- A peer that runs an old plan's half just after the venue has submitted another link's may be frozen for stolen keys. Only the command line checks the epoch.
- Once a retired ledger is off, each collateral statement waits 3 s and warns falsely.
- A collateral statement from a history of `ebb9798` had `not_recorded` lines that nobody followed up.
- `drill = true` in a real deployment's file is believed if a replica also has `--drill`. The fingerprint shows the edit.

## Checks that are looser than the rule

- The checker's `seized_only_what_is_owed` allows margin in any grace.
- The audit only bounds a restored ledger's top-ups, and waits up to 8 s when it cannot tell whether a link is awaited. From an export, it misses one overdraft of the outflow limit.
- No planted fault has failed the tests of P5 in simulated time. `persist` and a drill's loading count no retries.
- Drills trust their gateways, so they never check a refusal's signature.
- No corpus case shows two branches of `ProposalsExpireOnChange`, which write only what version 2 never stores. `version_2_notes_no_changes_that_a_restart_before_the_upgrade_would_lose` covers them.

## Changes that no independent check has tried to break

- Money: top-ups after a reported fall, the wait of a deep liquidation, fee tiers, reserves under a supply cap, funding samples, and the excuse after repeated reboots.
- Replicas: a paused process that is no longer taken for a slow disk, locks that wait for an echo behind a backlog, and wall clocks that are behind.
- Tools: retired ledgers that count as switched off, a history's gap after a late return to a restore, `relay --once`, the oracle's pause, and `plan-repair`'s used keys.
