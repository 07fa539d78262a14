# Three jobs, from the docs alone

A risk desk's, a treasurer's and a market maker's jobs were done on a local cluster by someone who had read only the README and `docs/`,
through the command line, HTTP, Python and CCXT. The deployment guide was followed on loopback with the released program, and upgraded.

**What held.** A what-if of a 12% fall with a dark ledger named the two accounts, the seizures and the takeovers that then happened, to the
micro-dollar. Seizures, tiers and rebates agreed with arithmetic by hand, and statements with balances. A keeper's key could do nothing else.

| What went wrong | Now |
| --- | --- |
| After a restore from before a ledger joined, `add-ledger` refused it as a duplicate | It takes its old number, and `doctor` says `ledger_forgotten` |
| That link starts from its first message, so old locks could be replayed. Assets could be listed again under other numbers | `list-asset` wants the link suspended, and the numbers that the home ledger has |
| The repair valued 47 lost units of a seizure at $0, since a paused venue gives an asset no first price | `plan-repair` waits for the price |
| `up` gave up on a cluster with a frozen link, which could then not be repaired | It starts |
| `--to 20270106`, seconds and milliseconds were read as times in 1970, and `--from D --to D` was silently empty | Refused |
| CCXT's `fetch_ohlcv` was empty when `since` was long before a trade, and `edit_order` ignored the side and symbol | Both mended |
| `keeper revoke` with the wrong key succeeded. Approving one's own key displaced the keeper | Refused |
| Python could not take back the client id that it gave out | It does |
| A lock that came back whole still "held" its amount, and a keeper's `release_all` did nothing silently | Both say so |
| A review showed no old fee tiers, and listed settlement's debtors as the change's effect | It shows the tiers, and only harm |
| A retirement counted as finished while a deposit waited for a higher cap. An asset could be listed on a retired ledger | Reported, and refused |

**The money rules** for keepers, `pay_debt`, rebates and retirement were read for unbacked margin, theft and farming, and none was found. A
rebate is cut to the same fill's taker fee, so two accounts together never gain. If the top tier's rebate equals its taker fee, they can keep
that tier for nothing.

**Left.** The checks on `list-asset` and `plan-repair` are the command line's: the venue itself would run such a proposal. `release --all` has no
preview. A filter by the number of a market that does not exist gives an empty list. `lock` lists the possible causes when a whole lock comes back, and not the one.
