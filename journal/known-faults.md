# What became of the faults that were known at `708256d`

Two independent readings of that release listed its admitted limits (W), the faults in its journal (J), and the pages that contradicted each other
(X for the core, E for clients and tools). This is a third reading, of the code, tests and docs after the fixes.
A name in brackets is a file in [bugs](bugs), which names the test.

*Granted* means that the project's brief allows it. *Known issue* means that an attempt failed, or that no fix exists. *Not settled* means neither.

| Id | Fault | Verdict | Grounds |
| --- | --- | --- | --- |
| W1, J1 | Proofs are late behind lagging relays | Known issue | Four attempts narrowed it ([traces](draining-a-backlog.md)) |
| J2 | And behind a stalled ledger | Fixed | `short-stall` and `ten-minute-stall` [pass](figures-of-0.5.0.md#the-other-scenarios) |
| W2, J12 | Proofs are late after a whole ledger restarts | Granted; check fixed | Replicas that are loading are no majority. That time now has its own bound, run only at a small scale (checker-ignored-four-seconds-after-a-fault) |
| W3, J4, J18 | One peer's word for a snapshot's signers | Fixed | (snapshot-signers-on-one-peers-word). Two narrower cases are known issues (retired-operators-mislead-an-empty-replica, operators-replaced-before-upgrade) |
| W4, J29 | A long outage frees a debtor | Granted | Collateral returns at expiry if no seizure is proven (outage-outlasts-a-lien) |
| W5, J6 | Clocks that go back hide an outage | Known issue | Narrowed to a power cut or a restore, a dark link and half a window. Ending credit after every unmeasured outage was built, harmed sound traders in six ways, and was undone (clocks-back-credit-outlives-lien, power-cut-lapses-every-claim) |
| W6, J19 | An old file finds no ledger after a repair | Fixed | For replacements from version 3 on. Earlier ones left no signatures (founding-file-after-repair) |
| W7, J7 | MACs split the followers | Fixed | (macs-split-the-followers) |
| W8 | A minted asset drains a pool | [Known limit](../docs/guarantees.md#money) | Minted units look like any others, so the loss can only be capped and slowed (minted-asset-drains-a-pool) |
| W9, J37 | A lapse counts twice | Fixed | (lapse-counted-twice) |
| W10 | A dark link closes out a trader who renewed | Granted; fee fixed | Credit must end before the expiry that was proven (grace-outlives-lien) |
| W11 | Write-downs and deleveraging take gains | [Known limit](../docs/guarantees.md#money) | A loss beyond the fund must fall on someone. In a sweep, hedgers now pay last (loss-beyond-the-fund-falls-on-winners) |
| W12, J3 | A repair books a forgotten ledger at $0 | Fixed | The venue refuses the statement (repair-books-unpriced-units-at-nothing). A replayed lock gave no credit in two trials. Only `list-asset` guards the number (forgotten-assets-number-taken) |
| W13, J15 | One liar leads a client to a false ledger | Fixed | (one-keeper-leads-to-a-false-ledger) |
| W14, J45 | CI times no proof | Fixed | In simulated time, with a backlog of only 0.2 s of work (no-test-held-proofs-to-two-seconds) |
| W15, J31 | Releases fail at a change of leader | Fixed | (failover-refuses-home-releases, slow-election-refuses-home-releases) |
| W16, J34 | 10% of orders are stale at 300 ms | Not there | Three trials had 0.9%, 0.1% and none |
| W17 | One stale refusal excuses a drill | Fixed | Each now excuses one operation at most (one-stale-refusal-excused-a-drill) |
| W18, J16 | Parts of a snapshot are unsigned | Fixed | (snapshot-label-and-blank-rows-unsigned) |
| W19, J10 | A sudden turn to sweeps stalls everyone for 0.3 s | Fixed | The test has its earlier bound of 300 ms again (sweeping-orders-stall-a-ledger, sudden-sweeps-delay-everyone) |
| W20, J22 | A lying gateway gets a command signed twice | Fixed | (j22-lying-gateway-in-rust). Reads, and Python with no file and one gateway on its own machine, are known issues (w20-reads-are-not-signed, j22-lying-gateway-in-python) |
| W21, J28 | A dead price hides a bankruptcy | Not there | Since version 2 it is judged at the last accepted prices, as two trials showed |
| W22 | Three old disks; a copy joins the real ledger | Granted; fixed | Only a minority of faults is promised (rehearsal-joins-real, rehearsal-folder-rolls-back-the-ledger) |
| W23 | What a repair loses | Granted | A repair follows a lost majority, stolen keys or a suspension. For its receipts, see J36 |
| W24 | Idle locks fill a cap | [Known limit](../docs/guarantees.md#money) | Any cap that bounds a loss can be filled (idle-locks-fill-a-cap) |
| W25, J44 | A lock before the first price is returned | Fixed | (lock-before-first-price) |
| W26, J9 | A read after a sleep is old | Fixed | (read-after-sleep) |
| W27, J8 | Damage hides receipts | Fixed | (damage-hides-rows) |
| W28 | A refused command runs later | Fixed | (w28-refused-then-runs) |
| W29, J26 | Void orders block takers | Known issue | A taker now gets past 128,000. Passing over any number was built, and left its work unbounded (void-orders-block-takers) |
| W30, J23 | Free keys and connections get many turns | Known issue | One attempt helped and one failed (fresh-keys-delay-a-batch). A flood from very many addresses can also fill a gateway (strangers-shut-relays-out-of-a-gateway) |
| W31, J25 | Work escapes a block's bound | Fixed | (restaging-escapes-a-blocks-bound) |
| W31, J11 | A price's search starves liquidation | Not there | 3,000 breaches among 40,000 accounts took under 0.2 s. The rule is unchanged, and a venue that cuts only heights was not tried |
| W32 | An upgrade strands three replicas | Fixed | (upgrade-strands-a-majority) |
| W33, J47 | The long runs of seeds are of version 1 | Fixed in part | [Seeds](../docs/testing.md#the-simulator) have run on version 3. The checker still has no model of the later rules |
| W34 | Memory climbs in a soak | **Not settled** | It [levelled off](memory.md#a-staircase) at a quarter of full size. Two [hours at a fiftieth](memory.md#two-small-soaks) do not settle it |
| W35 | An old report counts as new | Known issue | Fixed, but for reports that are all held up for the same time. Refusing all long deadlines broke working reporters (old-report-counts-as-new, held-up-report-counts-as-new) |
| W36 | A lien ends one `pace` early | Granted | A lien has an expiry height, and no promised time |
| W37, J27 | The deposit for orders can be moved away | Fixed | At most half of it: `every_order_and_agent_needs_a_deposit_and_goes_when_that_does` |
| W37, J38 | Two accounts keep a fee tier for nothing | Fixed | (fee-tier-kept-for-nothing) |
| J38 | An agent can lose margin to itself | [Known limit](../docs/guarantees.md#money) | The venue cannot tell that from a bad trade with a stranger (agent-loses-margin-to-itself) |
| W37, J40 | Small silent answers | Fixed | (j40-filter-by-unknown-market, large-preview-has-empty-lists). A statement's ids are exact, whatever a spreadsheet makes of them |
| W38 | Tests repeat stale refusals | Fixed in part | Most count them, against a loose bound. `persist` and a drill's loading only have a deadline. One simulated test forbids a stale link |
| W39, J32 | A leader that stalls is replaced | Known issue | To its followers it is as silent as a dead one. One other cause is fixed (old-connection-deposes-a-leader) |
| W40 | The test of a slow quorum was loosened | Fixed | Its first bound is back, and passes (slow-quorum-test-was-loosened) |
| J5 | Overload through a gateway serves nothing | Fixed | (j5-overload-through-a-gateway) |
| J13 | `cascade` is shed on small machines | Known issue | Its peak is twice the brief's load. Checking every signature made it worse (a-full-machine-sheds-orders-in-a-crash) |
| J14 | An invented lien closes positions | Fixed | Credit that was never used frees nothing (unused-lock-closes-positions) |
| J17 | A false snapshot costs a sound copy | Fixed | (false-snapshot-costs-a-sound-copy) |
| J20 | `differences` omits a top-up | Known issue | Fixed, but for a repair that is started again, where an attempt failed (differences-omit-top-up) |
| J21 | A resumed feed keeps undone events | Fixed | (j21-resume-without-stamp) |
| J24 | Replays delay a cancel | Fixed | (replays-delay-a-cancel) |
| J30 | A history that is away too long has a gap | Known limit | Replicas' disks are finite. The gap is named, and an alert comes first (j30-history-away-too-long) |
| J33 | `/ready` is slow | Fixed | (j33-ready-is-slow) |
| J35 | Clients refuse a ledger that is ahead | Fixed | Python with only the id is a known issue (j35-python-refuses-a-ledger-that-is-ahead) |
| J36 | Receipts fail after a repair | Fixed | A repair under version 2 is a known issue (j36-receipts-after-a-repair) |
| J39 | Cheap ways to fill a history, or load a gateway with `--risk` | Known issue | Addresses now take turns at the risk desk, and an attempt on the history failed (strangers-shut-the-risk-desk-out, cheap-to-fill-a-history) |
| J41 | A stop misses a dip | Fixed | (stop-misses-a-dip) |
| J42 | A drill's progress line hides late operations | Fixed | The line shows what finished in that second, however late |
| J43 | Old stalls, and one seed, that nobody traced | **Not settled** | Not looked for again |
| J46 | Other bounds that were loosened | Not there | Each followed an intended change or mended a wrong guess, but for W34 |
| J48 | Runs that were never made | **Not settled** | None is recorded on 1,000 machines, or for an hour at full size |
| X3, X8, E1, E2, E11, E13 | Pages differed because the product was wrong | Fixed | (refused-order-cancels-own, exit-1-when-done-in-part, summarised-order-is-not-listed), and W3, W20 and W28 |
| X1 to X7, X9 to X14, X16 to X18, E3 to E10, E14 to E17, E19 | One page left out what another said | Fixed | Each now names the exception, or links to it |
| X15, E12, E18 | Full size, gaps in CCXT, resuming at a gateway | Not there | A crash doubles the load; CCXT has rules of its own; a gateway resumes from a follower, and its 5 s are for slow readers |
