# A review of the tests and promises that version 5 changed

An independent review compared `7ec0a142` with `ab98080f`. This was done by reading. Nothing was built or run, so the edits below are untried.
Of the audit's new files, only the parts that excuse an old check were read, and not all of those.

## Changed tests that are sound

| Change | Verdict |
| --- | --- |
| Three set-ups wait for the lapse, not for half a window | Outdated by the earlier last seizure. The amounts are the same |
| Two lapse tests find part of a claim as cash | Outdated. Both parts are exact, and add up to the old figure |
| A release beside an unreported lock frees 9,000, where it was refused | Outdated, and exact. Dollars pay the debt |
| A top-up in an outage meets a held price, not a pause. The search wants pauses of another mix | Outdated. The pause has a new test and a new step |
| Entries end with their stop, a stop that cannot fill cancels nothing, `amend` moves a market stop, a full cap costs $50, and `not_activated` is no refusal | The old assertions expected the bugs. The new ones are exact |
| Disputed outages require no credit at once and a close by 31 s | Outdated. As strict on credit, and stricter on the close |
| The test of an invented outage runs under version 4 | It asserted the bug. Version 5 has a stricter one |
| After a power cut a trader closes at the mark, not 1% under it | A real cost of the fix, within the promise. A new test has both sides of it |
| The search wants the last seizure at the lapse, and of slow links | Stricter. It also allows more to be seized, as the new rule does |
| The fund's value counts held units. Deficits wait for a suspect mark | They follow documented rules |
| Random disasters decide shortfalls, and repair again once a price is sure | The runbook says the same. They must still end whole and clean |
| The simulator has new kinds of seed | No seed that once failed is among them. But its repairers' new query shifts every seed with repairs, so those may no longer meet their old bugs. The link that never reopened has a direct test |
| Formats, the corpus, standbys, rolling upgrades, and a wait for a report before `evidence` | As strict, or stricter |

No time limit was raised, and no pinned seed was dropped. The authors' own lists left out the changes to the tests of orders, to the audit's firms, and to the count of the simulator's operations.

## Looser than they need be

| Where | What was lost | Edit |
| --- | --- | --- |
| The audit's `watch_deficit` | It is off while `may_have_shortfalls`. After any repair, resume or export, that holds whenever any trader has a cent of bad debt, until an acceptance, which is refused if there is no shortfall. Bad debt is a main cause of deficits | In `follow_shortfalls`, set `are_ruled_out` once no trader may have bad debt. After a repair, look only at the accounts that it changed |
| The audit's `start_write_down` | A resumed audit never knows the proceeds again, so it accepts any understated total of gains. It was exact | Save `Proceeds` with the audit. Only a start from an export then needs the slack |
| `a_quorum_that_has_stopped_executing_leaves_every_class_a_share` | The old floor was the bug, but the ceiling went too. The parts now allow up to about 19%, and light classes have no bound | Add `assert!(outcome.busy() <= 13)` |
| Three tests in `repair/power_cuts.rs` that end after `relay` or `repair` | They required credit, and now only a stage, though the link has answered | End each with `assert!(world.account(ANN).margin.credit > usd(0))` |
| `a_lapse_is_not_missed_when_the_bound_goes_back_and_returns_before_the_pass_has_followed` | Which lien pays | Compare `(it.lien == lien, it.value)` with `[(true, n("10")), (false, n("20"))]` |
| `the_first_seeds_and_every_seed_that_ever_failed_pass` | Its count of operations went from 13 to 14, and was once 15 | None. The fourteenth accepts shortfalls, and the fifteenth was an activation, while one pinned seed briefly began at version 4 |
| `a_collapsed_claim_pays_no_margin_that_a_healthy_lapsed_claim_can` | Its liens now lapse together. With the old timing the collapsed one pays | Keep the old timing as a second case, which requires that seizure to be provisional |
| `audit_firms` | It runs versions 3 and 5, so no random history audits firms under version 4, which is deployed | Found some seeds at version 4 |

## Promises

No sentence of P1 to P6 was weakened. The promise on refusals lost an exception, and P4 lost the limit of half a window. These did get weaker:

- **Solvency leaves out sealed claims.** So every promise to a "solvent" trader covers fewer. A lien that is still locked stops no bankruptcy.
- **The last seizure comes 15 minutes sooner, and takes more.** A debt can be seized twice, with two conversion fees.
- **Operators can charge any account** after a repair.
- **Write-downs wait** while any one mark is suspect, or any shortfall is undecided, with no bound.
- **After a power cut,** a claim pays for no close over 0.25% from the mark, and reporters who disagree stop fills for 30 s.
- **A keeper** may renew from a list that is not proven, and a late top-up can add to another.

Each is the documented cost of a fix. But some sentences now promise more than the code does:

- Bad debt needs an outage "longer than `seizure_window`". [Sealed claims](sealed-claims.md) admits that a venue's outage, its grace, a queue of lapses and a link's outage add up.
- During a shortfall "nothing is paid or released". Lapsed claims still go home.
- "A restored ledger backs no new risk". It does for `stale_after`, as the known issues say.
- A needless renewal "does no harm". It puts off expiry, the only way out of a dead venue.

## The arguments that no fix is possible

**[Disputed outages](disputed-outages.md).** The first row holds for its two cases, though 30 s is a choice. The second holds only if no other link shows the lost time.
Its test has one collateral ledger. With three, the heights of two that kept running show a long cut, so the venue's blocks differ. That evidence is not discussed.
It could only lengthen an estimate, and should need two ledgers, since each is trusted only for its own liens. It would also fire the dead-man's switches that stopped clocks leave unfired.

**[Shortfalls](shortfalls.md).** It is true that no state names a forgotten sender, and that units which have left cannot be charged. It does not cover these:

- A shortfall ends for good once `surplus` is not negative. That counts unrealised gains, sealed claims, and every unit at the last accepted price, even one locked after a reported fall.
  So a lock of a collapsed asset, or a passing move of a mark, seems to lift the hold with no decision, after which no charge is allowed. This is a lead, and was not run.
- Forgotten seizures and payouts are valued at the repair only because `Seize` and `Payout` carry no value. If the collateral ledger kept totals of value, a restored venue could be exact. That is a change of format, not an impossibility.

**[A dark link](bugs/tools/keeper-renews-nothing-on-a-dark-link.md).** It is true that a gateway alone cannot prove that link keys are current. But the test asks only that a balance is shown.
The command could show the signed state and mark it unconfirmed, as the keeper already acts on it. Nor does the argument consider replicas' signatures over a client's nonce, carried by the gateway.
Three replicas' word is accepted when they are reached directly. So this is an open bug.

The guarantees say of their known limits that no code can remove them. That is shown only in part, and so are two limits that are listed elsewhere.

| Limit | What is shown | What is not |
| --- | --- | --- |
| Retired keys mislead an empty replica or a client | No rule both refuses the liar and rejoins on one answer | Requiring two answers was built, ended the bug, and was dropped for availability. The argument does not cover the client that falls back to two replicas. Both need lying replicas, which the guarantees exclude |
| A lock just after a feed dies | A dead feed looks like a late report | The venue need not tell them apart. [Waiting for the next report](stale-collateral-prices.md) "would close the last seconds too", and was not built only for its delay |
| Collapses, deficits and long outages | These follow from the product | The 0.25% that two accounts can take is a choice. Allowing only the mark or better would end it, and make closing harder |
| Old disks and cut backups | Three old disks are a majority, and a cut backup of version 2 has a whole one's files | One machine restored with its memory is a minority, and no argument was found for it. It could rejoin after any long pause, or peers could remember what it acknowledged |
| Lying replicas | With quorums of three in five, one liar can fork. Four would break the promise to serve with any majority | Two can forge a trade only because attested trades skip a check, for speed. Two signers for a snapshot is a choice too |

## What followed

The edits to the tests of power cuts, of the lapse and of firms were made, and the other edits were not. The lead on shortfalls [was reproduced](bugs/restores/unsure-value-covers-a-shortfall.md).
