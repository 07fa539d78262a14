# Searching the money rules

**Problem.** The money rules were designed on a small model with no stops, resting orders, draws or real links. Scripted tests and the
audit check one rule at a time. Neither shows that the rules together keep each loss within its bound in the real venue.

## What is searched

`crates/checks/audit/tests/search` runs the real venue and two real collateral ledgers, with real proofs and the audit beside them.
A history has 40 steps of 29 kinds, up to 32 colluding keys, 1 to 8 markets and 3 assets. The steps trade, hedge, shift credit, quote,
set stops, amend, withdraw, mint floods, jump or silence prices, break links, stop the venue, let liens lapse, draw on the fund,
change terms and cut the block allowance down to 1. The pace is 5 s and the seizure window 100 s, so a history takes about 0.1 s.

After every block of the venue, these are checked from events and views, in arithmetic of their own:

| Bound | Guard taken out | Histories of 200 that fail |
| --- | --- | --- |
| The fund risks at most its cap in one market, and in all | Each cap | 124, 8 |
| It loses no more than it risked | Closing a doubled short | 14 |
| Only lost collateral leaves a debt | Closing at the anchors | 144 |
| An asset stays under its supply cap, and a holder can double | The cap, the reserve | 64, 5 |
| At most 27% of a pool leaves in a minute | The bucket | 5 |
| A call takes no more than was wanted | Its limit | 32 |
| No payout or draw escapes a deficit, and none lasts over a minute | The cut, the limit on draws, write-downs | 2, 5, 18 |
| Nothing fills, is paid or is seized at a price in doubt | The test on payouts | 9 |
| A lapse frees no more margin than its credit | That limit | 4 |
| Stricter terms cost no fee, and top-ups count first after an outage | Each rule | 5, 1 |
| A home release keeps its deadline and its limit | Each test | 20, 5 |
| The fund's value is true, the pool is real, no order overfills, no fired stop is lost, and pauses end | Not tried | |

The audit was off for those runs, so each count is the bound's own.

## What it found

| Where | Defect |
| --- | --- |
| Venue | The bound on a height fell and rose again before the ageing pass had followed it. An account restaged in between kept its lapsed claim as credit, and its debt was not seized |
| Venue | A debt that only the rest of a move would clear left the fund's value at the start of the sweep. The fund took over $368 where its cap was $104 |
| Venue | Found while mending the audit: a write-down whose first round spanned an outage went ahead in the grace |
| Audit | Five false alarms: a hedger that was short before a sweep, a premium sample that had no allowance, a called pool that another winner emptied, a write-down announced in its own pause, and a sweep that finished after a price came into doubt |

In version 2, a claim that lapsed, went back a stage and lapsed again added to the margin to free twice. The bound counted each lapse
too, so it could not see that fault. It now counts only liens that were used, and each of them once.

## Counts

With those mended, none of 20,000 histories fails. `SEARCH_HISTORIES=20000 cargo test -p tidewater-audit --test search -- --nocapture`
took 6 to 9 minutes on 7 or 8 shared cores, and reached:

| | | | |
| --- | --- | --- | --- |
| 2,455,481 venue blocks | 296,854 trades | 14,870 stops fired | 14,765 amendments |
| 54,168 bankruptcies | 96,865 takeovers | 143,895 deleverages | 16,162 lapse closes |
| 235,447 seizures | 1,792 late seizures | 6,720 write-offs | 5,876 calls |
| 42,800 payouts | 2,611 draws | 3,785 write-downs | 1,512 repayments |
| 190,939 prices in doubt | 23,978 graces | 39,742 locks cut by a cap | 1,122 refusals by the bucket |

**Not searched.** These histories are too small to pause the venue, because a block has 4,096 extra steps for bankruptcies.
A build with none ran 3,000 histories through 2,602 pauses. It found the last two false alarms, and is clean now. Nor are there
restores, upgrades, lying ledgers or several reporters.

## Faults that overlap

The first search mended its faults too soon for a lien to end during one, and it judged by the manual, which shared the venue's mistakes.
A second mix of steps lets short liens lapse and expire during halts, dead prices, broken links, elections, outages, retirements and
delistings. `backing.rs` judges both mixes by outcomes, and takes from each collateral ledger whether a lien exists.

| Outcome | Histories of 2,000 that fail under version 2 |
| --- | --- |
| A position in an open market has collateral that is really locked | 2, with the rows on expiry and seizure left out |
| A lien near its expiry has paid its owner's debts, and for the positions on it | 8, 23 |
| A seizure leaves cash only for what is unsure | 297 |
| A lapse frees no more than the used credit, once | 50 |
| An election alone cancels no order and closes no solvent account | 114 |
| What is dropped or released is spare at the worse values | None. With that guard taken out of version 3, 176 of 1,000 |

Under version 3 it found that the last seizure took margin when the only price in doubt was the lapsed claim's own. That turned
collapsed collateral into cash at its old price, where the account could have been closed. The rule now leaves that case out.
The judge itself was wrong three times. It forgot that a claim in doubt may be worth double, it expected the venue to act between two
paces, and it took an incoming order that stopped at an awaited one for a cancelled order.

None of 20,000 histories of either mix fails under version 3. The second mix reached 4,095,290 venue blocks, 156,816 of them with a link
awaited, and 146,121 prices in doubt, 53,978 graces, 13,207 lapse closes, 11,753 seizures before an expiry, 7,754 orders to retire a ledger,
4,044 closes at a delisting and 2,565 late seizures. It has no restores, repairs or frozen links.

## A correction by the wrong sizes

Under version 6, 2 of 150 histories of a crash corrected a write-down by the wrong amount, and the audit caught both. A suspect mark can be accepted at the mildest of its reports and stay in doubt, and its sweep closes positions.
The venue kept one list of sizes for each account, so a second write-down replaced those that the first had gone by. Each share now has its own.

## Version 6, with a sharded follower and a restart

The aim was 20,000 clean histories, which is 910 of each of the 22 mixes. **It was missed:** 15,210 ran, on about three cores of a busy machine, and five of them failed.

| Commit | Mixes | Histories | Failed |
| --- | --- | --- | --- |
| `64e0e6ee` | Ten, with 910 each | 9,100 | 2 |
| `d52d4393`, whose venue has the same money rules | Collapses in overtime, with 910, and eight more with 650 each | 6,110 | 3 |
| `64e0e6ee` | Faults without overtime, dead marks, and late falls without overtime | Stopped unfinished with no failure, and not counted | |

By their traces, the venue kept its rules in all five. The first four pass since their checks were changed, and are in `the_histories_that_once_failed_pass`. The rest were not run again after those changes, which only excuse more.

| History | What the check had left out |
| --- | --- |
| Power cuts, 459 | Further units are held only from sealed claims, and a grace seals none |
| Collapses, 655 | The audit expected a wait for the book. Unconfirmed cash from a sealed claim makes a liquidation a lapse's, which the venue's README did not say either |
| Collapses in overtime, 473 | The audit gave added units no solvency while their price was old. It was being reported, and only waited for other prices |
| Families, 75 | A transfer came after the write-down in its own block |
| Lags, 149. **It still fails** | A sealed claim that has no time left for a seizure to land does not stand in for one on a dark link. The check expects that, for 7 cents |

The audit's tests of wrong venues all pass with those changes. No mix has a short reserve, which [other random histories](short-reserves.md#an-independent-check) cover.

## Work in a block

- Restaging adds up an account's claims that change stage together, up to its 50,000 live liens on a ledger. That cannot stop halfway,
  so the ageing pass now pays a step for each 64, and such accounts take a block each.
- A sweep that is sure to pause no longer takes the extra steps. The block that begins one over 180,000 accounts takes 5 ms on a busy
  host. It seems to take 47 ms if the test desk also frees the events of setting up that crowd.
