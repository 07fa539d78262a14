# Design journal

Each file here records one decision: the problem, every option tried with its numbers, and what failed. [bugs/](bugs/README.md) has a file for each bug, by area, under an index of their causes.

The commits between `8ab3d3f9` and `ae177bf9` were lost, and only their result survives, as `ae177bf9`. So these commits, which some entries name, cannot be checked out, and nor can the losing designs that they held:
`05bff15e`, `31fcfe80`, `39ac2013`, `3db7e9a2`, `50677148`, `55d577ee`, `6e730350`, `7fde50f5`, `af0b5265`, `cde4a9de`, `eb0f3068`, `efc80d86`, `f772a4cc` and `fc321446`.

## Margin and money

- [Where the venue's rules needed a decision](venue-rules.md)
- [Valuing an account in one place](one-valuation.md)
- [Who had gains when a loss arose](gains-when-a-loss-arises.md)
- [Finding breaches](finding-breaches.md)
- [The sweep, prices in doubt and write-downs](sweep.md)
- [Forced closes by account and by market](losses-by-market.md)
- [Seizing less often](seizing-less.md)
- [Overtime: why a lien outlives its expiry](overtime.md)
- [Why a lapsed claim backs nothing new](sealed-claims.md)
- [Seizing at a price in doubt](provisional-seizures.md)
- [Believing a slide sooner](slides.md)
- [Stale collateral prices](stale-collateral-prices.md)
- [Prices that turn old together](old-prices.md)
- [Sampling the books for funding](funding-samples.md)
- [Bounding what collateral can cost others](collateral-bounds.md)
- [Stops that keep working, and amendments that count fills](stops-and-amendments.md)
- [A stop protects its position](stops-and-liquidation.md)
- [Keepers, chosen payments and recorded figures](keepers-and-figures.md)
- [How a keeper counts its own top-ups](keeper-top-ups.md)
- [Brackets, trailing stops and groups](order-options.md)
- [Barring the orders that a cancel overtakes](barring-overtaken-orders.md)
- [Sub-accounts](sub-accounts.md)
- [Leverage, margin calls and what is seized first](owners-choices.md)
- [What-ifs, and adding and retiring a ledger](risk-desk.md)

## Links and relays

- [Proving messages in runs](range-proofs.md)
- [What a relay remembers, and what it merges](relay.md)
- [Relays that others write](outside-relays.md)
- [Many ledgers, each with a relay for every link](many-ledgers.md)
- [Draining a backlog within two seconds](draining-a-backlog.md)
- [Where the time goes](where-the-time-goes.md)
- [Why a crash sheds, and what slows its last locks](why-a-crash-sheds.md)
- [The slowest locks in a crash](path-of-a-lock.md)
- [Showing a credit before a follower executes it](early-credits.md)
- [Reports that carry time](timed-reports.md)
- [Outages on which reporters disagree](disputed-outages.md)
- [Restoring a ledger, and repairing its links](restore-and-repair.md)
- [A restored ledger stays closed until it is reopened](closed-until-reopened.md)
- [Each order and payment names its timeline](timelines.md)
- [Paying only what a restore cannot lose](paying-only-what-is-copied.md)
- [Recovering a gate on an open ledger](recovering-an-open-gate.md)
- [One gate for deposits and redemptions](the-gate.md)
- [A short reserve at the venue](short-reserves.md)
- [Trying to break the gate and corrections](breaking-the-gate-and-corrections.md)
- [A vault for ERC-20 tokens](the-vault.md)
- [Trying to break the vault](breaking-the-vault.md)
- [Following the chain](following-the-chain.md)
- [What is in force, and what is wanted](in-force-and-wanted.md)
- [When a float's word counts](a-floats-word.md)
- [Trying to break observers, feed servers and sessions](breaking-observers-feeds-and-sessions.md)
- [Trying to break multiplexed feeds, final refusals and differences](breaking-feeds-refusals-and-differences.md)
- [Many markets in one proposal](markets-in-batches.md)
- [Bad debt that a repair leaves](shortfalls.md)
- [One set of link keys for each ledger](one-set-of-keys.md)
- [Comparing claims with liens on running ledgers](comparing-claims.md)
- [Certifying the state](certified-state.md)

## Consensus and recovery

- [A failure detector of our own, on top of openraft](failure-detector.md)
- [One state machine for leadership](leadership.md)
- [Rejoining with a disk that may be old](rejoining.md)
- [A witness that outlives a run elsewhere](incarnations.md)
- [Replicas that go back unnoticed, or lie](unnoticed-rollbacks.md)
- [A replacement is an empty disk](replacing-a-replica.md)
- [A leader that lies about time](lying-leader.md)
- [Trying to break time and reserves](breaking-time-and-reserves.md)
- [A ledger that is ahead of its clocks](clock-offset.md)
- [A read that was right, and a day old](old-state-after-a-stop.md)
- [A standby at another site](standby.md)
- [Observers](observers.md): records off the voters
- [Holding the log](holding-the-log.md): replicas keep no records, and lose none while observers are away
- [Only synced records count](only-synced-records-count.md)
- [When a history, a standby or a backup trusts a copy](trusting-a-copy.md)
- [What replication costs for each block](replication-costs.md)

## Storage and snapshots

- [The log, and telling a tear from damage](log-storage.md)
- [Taking a snapshot of the venue without a pause](freezing-the-venue.md)
- [Doing without the clone](tables.md)
- [Snapshots as chains of cuts](incremental-snapshots.md)
- [Cheaper cuts, and a quicker load](streaming-cuts.md)
- [Smaller cuts, made between blocks](short-rows.md)
- [Pacing the snapshots](pacing-snapshots.md)
- [Writing less](writing-less.md): differences, a compressed log and lazy observers
- [Hashing ahead of the cut](hashing-ahead.md): early passes, and what binds the lock, orders, cores and the disk
- [Comparing a snapshot before it is kept](comparing-snapshots.md)
- [Signing a snapshot's hash](signing-snapshots.md)
- [Starting from a peer's snapshot](starting-from-a-peer.md)
- [Cheaper cuts](cheaper-cuts.md)

## Signatures

- [Which Ed25519 library](signature-library.md)
- [Checking a signature once, and not five times](checking-signatures-once.md)
- [Checking a trade twice, and not five times](attested-trades.md)
- [Cheaper checks of the same signatures](cheaper-checks.md)

## Overload

- [One governor for the leader](governor.md)
- [A window on work, and a thread for connections](window.md)
- [Bounding a block's work](bounding-a-block.md)
- [Shedding orders](shedding-orders.md)
- [Why orders were shed while execution was idle](orders-served.md)
- [Serving the crash again](recovering-from-overload.md)
- [Making a shed order's refusal final](revoking-shed-orders.md)
- [Making overload cheap, with sessions and windows](cheap-overload.md)
- [Restarting the venue in a crash](restarting-in-a-crash.md)
- [Final refusals in one commit, and a client that starved its own orders](final-refusals.md)
- [Where an overloaded venue keeps its queue](where-to-queue.md)
- [One queue with turns](one-queue-with-turns.md)
- [Sharing a replica between senders](sharing-a-replica.md)
- [The pools of turns that callers share](shared-pools.md)
- [The worst legal activity](worst-activity.md)

## Execution and memory

- [Cheaper execution, at full size](cheaper-execution.md)
- [Dividing the venue's state](dividing-the-venue.md)
- [Flat state on the crash's path](flat-state.md)
- [What a small block costs](small-blocks.md)
- [Sending two followers the log in batches](batching-for-followers.md)
- [What the leader spends on a command](the-leaders-thread.md)
- [Making the venue wait less for memory](venue-memory-layout.md)
- [Where a venue replica's memory goes](memory.md)
- [The allocator, and huge pages](allocator.md)
- [A profile-guided build](profile-guided-build.md)
- [A stall of every ledger](stall-of-every-ledger.md)
- [Running a block in phases](phases.md)
- [Shards and threads](threads.md)
- [Executing a block while it replicates](executing-early.md)
- [What execution spends late in a crash](the-late-crash.md)
- [Executing a real cluster's blocks](executing-real-blocks.md)
- [Shortening the path of an order](shorter-paths.md)
- [Pacing liquidation](pacing-liquidation.md)
- [Shortening a breach](shorter-breaches.md)

## Clients and gateways

- [Remembering results for safe resends](resends.md)
- [Commands in the order sent](commands-in-order.md)
- [One line for each signer](one-line-for-each-signer.md)
- [Finding the leader](finding-the-leader.md)
- [What a client takes from a gateway](trusting-a-gateway.md)
- [Signed answers](signed-answers.md)
- [Signed answers in Python and TypeScript](signed-answers-in-the-clients.md)
- [Outside signers and saved commands](outside-signers.md)
- [Trying to break saved commands](breaking-saved-commands.md)
- [Feed servers, and feeds that cannot collapse](feed-servers.md)
- [What a crowd costs gateways, feed servers and replicas](cost-of-a-crowd.md)
- [Moving feeds off a follower that lags](moving-feeds.md)
- [Encoding events once, and a cheaper client](encoding-events-once.md)
- [How a gateway shares feeds](gateway-feeds.md)
- [Where a gateway's time went](gateway-speed.md)
- [What slow readers cost a gateway](slow-readers.md)
- [Gateways for a crowd](gateways-for-a-crowd.md)
- [Why everything ran late through gateways](rereading-the-listings.md)
- [CCXT's watch calls, mark candles and Freqtrade](ccxt-and-freqtrade.md)
- [The TypeScript client and the trading page](typescript-and-the-page.md)
- [The page in a crash](the-page-in-a-crash.md)
- [Large accounts and far gateways](large-accounts.md)
- [How fast each client replaces quotes](quoting-speed.md)

## The history

- [Order history and fee tiers](order-history.md)
- [How the history finds a trader's entries](history-index.md)
- [Keeping what a history needs](history-summaries.md)
- [Sealing the history into segments](history-segments.md)
- [A history that can tell when it is wrong](history-checks.md)
- [Making the history keep up](history-speed.md)

## Versions and upgrades

- [Giving the rules a version](rule-versions.md)
- [Version 5 beside version 4, in one venue](version-5.md)
- [A review of the tests and promises that version 5 changed](review-of-version-5.md)
- [A second review of the tests and promises that version 5 changed](second-review-of-version-5.md)
- [A third review, with the limits that stay](third-review-of-version-5.md)
- [A review of the tests and promises that version 6 changed](review-of-version-6.md)
- [Can a command stop a ledger?](extreme-values.md)
- [Rolling in a version of the rules](rolling-upgrades.md)
- [Converting the venue while it trades](converting-while-trading.md)
- [Serving the clients of 0.2.0](released-clients.md)
- [Running beside one earlier release](one-earlier-release.md)
- [Freezing version 5, and converting to 6](freezing-version-5.md)

## Testing

- [An audit that trusts no ledger's clock](audit.md)
- [An audit that knows the rules, and outlives a restore](auditing-the-rules.md)
- [Checking the phases](checking-the-phases.md)
- [Searching the money rules](money-search.md)
- [The simulator: a runtime for each process, and what it found](simulator.md)
- [The load generator](load-generator.md)
- [Halving CI](halving-ci.md)
- [The load generator's cost and delay](load-generator-speed.md)
- [A cheaper drill](cheaper-drill.md)
- [Scenarios that had never been run](new-scenarios.md)
- [Checking the promises from outside](independent-check.md)
- [The reproduction scripts, run against 0.5.0](outside-scripts.md)
- [Checking every promise of 0.3.0](checking-every-promise.md)
- [Checking the promises of 0.5.0](checking-the-release.md)
- [Trying to break revocations, moves and early credits](breaking-the-last-protocols.md)
- [Trying to break signed answers and reopening](breaking-signed-answers-and-reopening.md)
- [Trying to break overtime and stops](breaking-overtime-and-stops.md)
- [Seeds, fuzzing, old scripts, a soak and packages for 0.3.0](checks-of-0.3.0.md)
- [Three jobs, from the docs alone](three-jobs.md)
- [First tasks in 0.3.0, from the docs alone](first-tasks-in-0.3.0.md)
- [First tasks in 0.5.0, from the docs alone](first-tasks-in-0.5.0.md)

## Measurements

- [Baselines](baselines.md)
- [Timing version 4](timing-version-4.md)
- [What each role needs, and what it takes](replica-roofline.md)
- [Where the time goes on one machine](stages-on-one-machine.md)
- [Where the processors go in a crash](cores-in-a-crash.md)
- [What `worst-day` costs the venue](worst-day-traffic.md)
- [`cascade` at full size, from version 2 of the rules to the governor](full-size-runs.md)
- [Earlier commits, on a quiet host](quiet-host.md)
- [What separate machines showed](scale.md)
- [Runs on separate machines, and an hour of faults](separate-machines.md)
- [`worst-day` on separate machines](worst-day-on-separate-machines.md)
- [`worst-day` on separate machines, with observers and feed servers](worst-day-with-feed-servers.md)
- [`worst-day` on separate machines, with cheaper roles](worst-day-with-cheaper-roles.md)
- [Cheaper turns, and shorter blocks in overload](cheaper-turns.md)
- [Losing a zone, through gateways](losing-a-zone.md)
- [The standby, the history, an upgrade and failovers at full size](running-for-years.md)
- [`cascade` and `worst-day` on separate machines, with longer blocks](separate-machines-again.md)
- [Idling, the audit's cost, and the checks' own time](interfaces-speed.md)
- [The figures of version 1 of the rules](figures-of-version-1.md)
- [`cascade` just before 0.2.0](figures-of-0.2.0.md)
- [The figures of 0.5.0](figures-of-0.5.0.md)
- [The interfaces' figures in versions 1 and 2](figures-of-the-interfaces.md)

## Reviews and open questions

- [A review of the design](review-design.md)
- [Review of the infrastructure](review-infrastructure.md)
- [A review of the money rules](review-money.md)
- [A review of the speed work](review-speed.md)
- [An independent check of authenticators](review-authenticators.md)
- [What became of the faults that were known at `708256d`](known-faults.md)
- [The goals that are missed, and why](missed-goals.md)
- [Where the pages contradicted each other](contradictions.md)
- [Leads, and checks that are loose](leads.md)
