# Bugs

Each bug has a file that says how it showed, its cause, its fix and its test. [Known issues](../../docs/known-issues.md) lists those that are still open.
Put a new file in the folder of the part that was at fault, and look for its cause below.

## Causes that came back

Each of these caused several bugs, which were at first fixed one at a time.

| Cause | What ended it | Examples |
| --- | --- | --- |
| A lien went home at its expiry, while the venue could not yet tell what was owed | [Overtime](../overtime.md): a lien ends a day after its expiry. A longer doubt or outage is still a limit | [A halt](collateral/halt-outlasts-lien.md), [an outage](links-and-time/outage-outlasts-a-lien.md), [a dropped claim](collateral/lapse-frees-debtor.md) |
| Each rule decided for itself what unsure collateral was worth | Rules spend only the worse value, and [one file](../one-valuation.md) classifies collateral | [A close](margin/close-spends-value-in-doubt.md), [its fee](margin/closing-fee-spends-value-in-doubt.md), [cash](margin/doubted-cash-backs-new-risk.md) |
| Stops and liquidation ran apart, and liquidation came first | [An account's due stops are tried](../stops-and-liquidation.md) before each forced close | [A spared maker](orders/fired-stop-loses-to-liquidation.md), [a full budget](orders/late-stop-loses-to-liquidation.md), [a partial liquidation](orders/liquidation-removes-every-stop.md) |
| A restored ledger opened piece by piece, under separate rules | It is [closed until its operators reopen it](../closed-until-reopened.md) | [Early trading](restores/restored-venue-trades-before-its-last-repair.md), [a refused command](restores/restore-runs-a-refused-command.md), [freed units](restores/restored-ledger-frees-units-that-back-new-risk.md) |
| A ledger's links came to have different keys | [Every link that is not frozen takes each new set](../one-set-of-keys.md) | [Other links](restores/other-links-trust-retired-keys.md), [keys that came back](restores/retired-keys-come-back.md), [two repairs](restores/two-sets-of-keys-after-two-repairs.md) |
| A client checked only some of a gateway's answers | [A replica signs every result and read](../signed-answers.md). Feeds and the history are still unsigned | [A false success](client-libraries/gateway-says-that-a-command-ran.md), [a false name](client-libraries/gateway-renames-a-proven-position.md), [a hidden ledger](client-libraries/gateway-hides-a-ledger-as-retired.md) |
| Whoever shed an order had to remember it | [A cancel bars the earlier orders of its session](../cheap-overload.md) | [An order after its cancel](overload/shed-order-runs-after-its-cancel.md), [a replaced leader](overload/replaced-leader-bars-no-order.md), [lasting shedding](overload/venue-keeps-shedding-after-an-overload.md) |
| One caller could take a whole pool and keep it | [Callers take turns, on leases](../shared-pools.md). A flood from many addresses can still outlast a caller | [Exports](overload/stranger-holds-the-turns-at-exporting.md), [readers of records](overload/strangers-take-every-reader-of-records.md), [a standby's seed](overload/stranger-keeps-a-standby-from-its-seed.md) |
| Several loops each decided who should lead | [One state machine](../leadership.md), which compares a leader with its followers | [No leader](consensus/resigned-leader-never-stands-again.md), [a slow leader](consensus/slow-leader-keeps-its-place.md), [a full uplink](overload/full-uplink-delays-proofs.md) |
| A copy was trusted for its name, its length or its position | [Nothing is deleted until its other copy has been synced and read back](../trusting-a-copy.md) | [A history's drop](history/drop-trusts-a-copy-that-is-not-synced.md), [a standby's old copy](storage/standby-deletes-the-only-copy-of-lost-blocks.md), [a lost segment](history/backup-excuses-a-segment-that-it-lost.md) |
| The venue guessed a report's age, and an outage's length, from its own clocks | [Reports carry time](../timed-reports.md) | [A delayed report](prices/held-up-report-counts-as-new.md), [a lost power cut](links-and-time/clocks-back-credit-outlives-lien.md), [clocks that were behind](links-and-time/clocks-a-little-behind-close-out-a-trader.md) |

These causes have checks, but no mechanism rules them out.

| Cause | What catches it | Examples |
| --- | --- | --- |
| A result depended on a cache, or on the number of threads | The [simulator](../simulator.md) restarts replicas, and gives each a different number of shards | [A restart](consensus/restarted-replica-diverges-in-a-hold.md), [an activation](consensus/restored-replica-diverges.md) |
| Work escaped a block's count of steps | Trying [the worst legal activity](../worst-activity.md) against [the bound](../bounding-a-block.md) | [Sweeping orders](overload/sweeping-orders-stall-a-ledger.md), [many expiries](overload/restaging-escapes-a-blocks-bound.md), [long commands](overload/long-commands-fill-the-log.md) |
| Each client has its own code for failing over | All three are tested on [the same cases](../../docs/failover-cases.json) | [Python](client-libraries/python-stays-at-a-lagging-gateway.md), [TypeScript](client-libraries/typescript-stays-at-a-faulty-gateway.md), [Rust](client-libraries/rust-fails-the-failover-cases.md) |

## Areas

| Folder | Holds |
| --- | --- |
| [collateral](collateral) | Liens, claims, lapses, seizures, releases and the pool |
| [margin](margin) | Breaches, liquidation, bankruptcy, write-downs and the fund |
| [orders](orders) | Matching, amendments, stops, brackets, groups and agents |
| [prices](prices) | Reports, the oracle, price files and funding samples |
| [links-and-time](links-and-time) | Relays, stale links, clocks and outages |
| [restores](restores) | A ledger's backups, restores, repairs, retired keys and retired ledgers |
| [consensus](consensus) | Elections, rejoining, replacements, proposals and divergence |
| [storage](storage) | The log, snapshots, records, observers and standbys |
| [overload](overload) | Shedding, floods and unbounded work |
| [gateways-and-feeds](gateways-and-feeds) | Gateways, the API and feeds |
| [history](history) | The history, its statements and its backups |
| [vault](vault) | The ERC-20 vault and its servers |
| [client-libraries](client-libraries) | Python, TypeScript, Rust, CCXT and Freqtrade |
| [tools](tools) | The command line, the keeper, the web pages, `doctor`, alerts and the risk desk |
| [checks](checks) | The audit, the checker, the simulator, drills and tests |
