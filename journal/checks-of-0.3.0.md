# Seeds, fuzzing, old scripts, a soak and packages for 0.3.0

These ran on a shared 32-thread virtual machine whose load average was between 85 and 840, so no time here is a benchmark.
They found one fault in the product and one in the simulator, and both are fixed. **The goals of 5,000 seeds and of flat memory were missed.**

## Scripts of earlier faults

Each script shows one fault of an earlier release on real processes. All 26 for the faults of 0.2.0 pass at `c13bef43`, with their data in memory.
Most of those for older releases ran at `b26b6529`, on a disk, and the rest at `c13bef43`. Each ran with its default settings only. These did not pass at first:

| Script | Cause | Afterwards |
| --- | --- | --- |
| `what-if-delays-sigterm` | [A fault](bugs/tools/what-if-delays-sigterm.md) in the new drain | Fixed, and passes |
| `j26-void-orders-block-takers` | Its set-up failed twice, as below. Then 500,000 cancels gave `market_busy` for 0.6 s, where it allows 0.5 | [Fixed since](bugs/orders/void-orders-block-takers.md) |
| `cancel_all_stall` | Beside 3 million cancels, an order waited 350 ms, where it allows 250. It also failed for 0.2.0 on a full machine. On a quiet one it took 182 ms, against 109 for 0.2.0 | [Fixed since](bugs/orders/void-orders-block-takers.md) |
| `stop_starvation`, `j8-lien-head-damage` | Their set-ups send a plain report, or read a table that has been replaced | Copies that use the new formats pass |
| `overload-queues-for-seconds` | Other clusters shared its five cores. It served 701 orders/s with a p99 of 11.6 s, while the leader's queues and sockets were empty, so the wait was in the sending process | With less load, 15,701 orders/s and 0.27 s |
| `market-stays-busy`, `whale_reads`, `j34-far-links-go-stale`, `backup-to-a-slow-disk` | Each missed a time or a rate at a load average over 280 | They pass with less load |
| `dust_accounts` | It did not end within ten minutes, at a load average near 300 | Not settled |
| `big_block` | Its slow set-up left a connection idle for over the gateway's 60 s. In a second run, Python hung while ending its own pool of processes | Passes |
| `j20-differences-omit-top-up` | The machine ran out of thread ids | Passes |

The first set-up of `j26` failed at a load average of 700. The second showed a weakness that remains. A gateway deletes its user's links to deployment files that it cannot see, even if
they are only hidden by its mount namespace. A Python client that relied on such a link then reports an unknown outcome for a refusal. A separate `XDG_STATE_HOME` for each namespace avoids that.

Ten scripts were left out because earlier releases had already made them obsolete. `claim_past_the_limit`, which 0.2.0 fails, and three that build a Rust client of their own were not run.

## The simulator

At `b26b6529`, at least 700 seeds from 400,000 ran. One failed, through [a mistake in the simulator](bugs/checks/simulators-newcomer-locks-on-a-dark-link.md).
At `c13bef43`, 3,000 from the same start ran, and none failed.

## Fuzzing

All 22 targets ran for five minutes each at `4354c6f3`, and found no fault in the product. Six are new. The new `cuts` raised a false alarm on a whole state, which has no hash, and passed once corrected.
`messages` could not send a message of version 4 until its lying peer learned to exchange versions.

| Inputs | Targets |
| --- | --- |
| 11,000 to 18,000, which is shallow | `store`, `commands`, `messages`, `results` |
| 34,000 to 290,000 | `catalog`, `segments`, `cuts`, `audit`, `proofs`, `deployment`, `state`, `leaves`, `scenario` |
| 450,000 to 2.9 million | `json`, `records`, `stream`, `frames`, `peers`, `backing`, `attested`, `state-proofs`, `rows` |

No target reads a standby's shipments whole, though `peers` reads their parts.

## The soak

`scripts/soak --seed 46` ran at `b26b6529` with `--scale 0.02 --untimed`, which is 800 orders and 60 lien operations a second. Resident memory was read every 30 s.

| Minute | 4 | 12 | 20 | 32 | 40 | 48 | 56 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Largest venue replica, MiB | 253 | 308 | 340 | 393 | 332 | 340 | 335 |
| Largest collateral replica, MiB | 91 | 122 | 135 | 146 | 152 | 162 | 180 |

The venue's figure fell when its largest replica was killed, so it does not show a plateau. The collateral replicas grew by about 1 MiB a minute, as [they did before](memory.md#two-small-soaks). The cause was [the log's cache](memory.md#the-logs-cache), which is fixed.

## Installing

`cargo run --release -- demo` passed its 31 checks in a fresh clone, with a copied build cache and no link-time optimisation.
`scripts/package` packed `c13bef43` around a release program built a few commits earlier, so its own `production` build was not tried.
The checksums matched, the archive's demo passed, and the first examples of the Python and TypeScript pages ran from the installed wheel and npm package.

## Upgrades

| From | Covered by `.ci/run` | Also run here, to `c13bef43` |
| --- | --- | --- |
| 0.1.0 | `a_folder_of_the_first_release_opens_whole_and_trades_on` | |
| ebb9798 | `a_folder_killed_under_load_replays_exactly_and_stays_sound_across_the_switch` | Six scripts that run its program, and an interrupted upgrade |
| 708256d | `a_folder_killed_under_version_2_keeps_its_history_receipts_and_saved_audit` | |
| 0.2.0 | The same for version 3, `ledgers_of_the_release_are_upgraded_and_activated_while_they_trade`, and its Python client | An interrupted upgrade |

An interrupted upgrade kills a loaded cluster of the old program, and then kills the new processes six times as they start. In both, the 150 accounts that were compared kept their cash, positions, orders, claims and history.
The audits were clean, also after a restore from the old program's backup and a repair.

## A second pass, after the speed work

It found a regression, which is fixed. **One seed fails and is not fixed, and the goal of 5,000 seeds was missed again.** The load average was between 30 and 240.

**Scripts.** 275 started at `3fd787bc`, with default settings and their data in memory, and 267 passed unaided at the first try. They include the three with a Rust client of their own.
The ten obsolete scripts and the eight on stress in 0.2.0 were left out.

| Script | First result | Afterwards |
| --- | --- | --- |
| `abandoned-reads-stop-a-gateway` | It failed twice, through [a regression](bugs/gateways-and-feeds/abandoned-reads-stop-a-gateway.md#it-came-back-before-030) | Passed three times of three with the fix, `d68d647d` |
| `market-stays-busy` | A seizure took 7.4 s at a load average of 200, where it allows 4 | 0.81 s at a load average of 31, with `d68d647d`'s program |
| `j5-overload-through-a-gateway` | Trading stopped for 20 s on a full machine, as it once did for 0.2.0. The stop itself was not traced | Passed with less load |
| `dust_accounts`, `order_cap_by_dust` | Python hung while ending its own pool of processes | The same runs passed once the stuck worker was killed by hand |
| `stop_starvation`, `j8-lien-head-damage` | Their set-ups are outdated, as above | Copies that use the new formats pass |
| `claim_past_the_limit` | It was stopped after 54 s, to free cores | Not settled |

**The simulator.** 952 seeds from 700,000 ran at `3fd787bc`. Seed 700701 fails, also at `d68d647d`. A link is repaired just after its collateral ledger's long outage.
Both ends then refuse each other's urgent lane with `Backlogged`, and the link has not reopened 29 s later. The cause is not confirmed.
Limiting `would_lapse_on_arrival` to the venue changed nothing. That leaves `has_room_to_reply` as the collateral ledger's reason, while the venue probably awaits an echo.
Ten seizures ran just before the freeze, and some seeds set `backlog_max` to 8. A repair resends their results, which would leave no room to take the venue's `Runs`.

**The money search.** 20,020 histories passed at `3fd787bc`: seeds 0 to 1,819 of each of the eleven kinds.

**Fuzzing.** All 22 targets ran at `7fb7fbd4` and found nothing. Each had five minutes, but only half a core or less.
No example had held a revocation, and no move had awaited the answers that `messages` sent. That commit adds both, also to the saved states.
`commands`, `messages` and `results` tried only about 10,000 to 13,000 inputs each, and `store` 33,000. The others tried 110,000 to 2.6 million.
