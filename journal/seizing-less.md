# Seizing less often

**Problem.** A crash sent ten seizures for each liquidated account. A liquidation stops just above maintenance margin, so the next price breaches the account
again, and each breach seized first. The results of those seizures were the largest part of [the drain after a lag](draining-a-backlog.md).

**Rule.** In versions 4 and 5 a debt waits only where a close must follow anyway, so the same positions close as before. [Version 6](#version-6) lets more wait. [Margin](../docs/margin.md#liquidation) has the conditions.
A first prototype had no limit on the wait, and took the slowest seizure to 8 s. A debt is now seized if its breach lasts half a second.

Nobody gains a new way to cost the fund: an account that is not in breach could always owe most of its collateral until the next settlement.

## Choosing the threshold

Seizures are from the first 50 s of `cascade --scale 0.02`, one run each on a loaded host. The fund's results are from 500 `grind` histories of the money search, in which
collateral collapses or a link goes dark after a run of breaches. Seizing always, the fund loses $20,062 on average and $191,953 at worst. No threshold moved that worst case.

| A debt waits below | Seizures | Slowest, s | Fund's mean, against seizing always | Its largest extra loss |
| --- | --- | --- | --- | --- |
| Nothing | 35,035 | 0.2 | | |
| 2% of the collateral | 20,843 | 0.9 | −$3 | $3,231 |
| **10%** | 17,130 | 0.7 | +$15 | $3,231 |
| 25% | 16,517 | 1.3 | +$88 | $5,328 |
| 25%, even if paying would cure the breach | 16,024 | 1.0 | Not run | |
| All of it | Not run | | +$171 | $8,533 |
| 10%, with no limit on the wait | 8,599 | 12.9 | Not run | |

A tenth has nearly all of the gain, at the least extra loss. The last row repeats the prototype's fault. The switches are in `50677148` and `6e730350`.

## Cheaper results

An executed result changes no standing, so its account is no longer valued. Up to eight results also share a message. With 32, the longest proof would have
passed the 1 MiB that a gateway takes. Neither change was timed by itself, and `lagging-relays` was not rerun for this entry.

## Version 6

Most seizures that were left cured a breach, since each frees the haircut on what it takes. But each freed less than the last, so the account breached again at the next price or the one after.
A repeated breach now goes straight to its close while the debt is under a quarter of the collateral, whether or not paying would cure it.

These are from the benchmark's whole `worst-day 0.15 ms=2`, one run each. At that scale the 1,000 accounts that may wait for the book are a large share, so it understates the gain.

| A debt waits below | If paying would cure | For, ms | Seizures | Accounts closed | Venue, µs an order late in the crash |
| --- | --- | --- | --- | --- | --- |
| 10% | It is seized | 500 | 212,000 | 31,543 | 4.12 |
| 10% | It is seized | 300 | 230,000 | 31,515 | 4.15 |
| 25% | It is seized | 300 | 224,000 | 31,521 | 4.15 |
| 25% | It is seized if that leaves 3% over maintenance margin | 300 | 161,000 | 31,735 | 3.98 |
| 15% | It waits | 300 | 169,000 | 31,750 | 3.98 |
| **25%** | **It waits** | **300** | **149,000** | **32,181** | **3.86** |
| 25%, in a first breach too | It waits | 300 | 149,000 | 32,181 | 3.86 |
| 40% | It waits | 300 | 136,000 | 32,192 | 3.79 |

The variants differ by constants in `deferral.rs` and `breaches.rs`, so they have no commits. Waiting in a first breach changed nothing, since that debt is nearly always larger. So a first breach still pays at once, and one dip
closes nothing that paying can save. The row with 3% is nearly as good, but keeps an estimate of the freed haircut in the venue and in the audit. 40% would leave more of a debt on collateral that may fall.

| At full size, against the first row | Before | After |
| --- | --- | --- |
| Seizures in all | 1,225,000 | 744,000 (−39%) |
| In the late crash: seizures; breaches | 919,000; 1,304,000 | 487,000 (−47%); 917,000 |
| Accounts that had a position closed | 210,209 | 214,616 (+2%) |
| Closed, and of that deleveraged, in $ millions | 4,579; 2,689 | 4,636; 2,686 |
| The fund, in $ millions | 530.1 | 530.8 |

**A small crash gains nothing.** In the drill `cascade --scale 0.01`, every account in breach may wait for the book, and is seized each time its debt has waited. The shorter wait made 12,881 seizures where there were 10,561.
At most 1,000 accounts wait so, which bounds that cost at about 700 seizures a second, by arithmetic. The slowest took 487 ms, in one run of a debug build. The drill was not run at full size.

**The fund.** In 500 `grind` histories, where collateral collapses or a link goes dark after a run of breaches, it lost $17,402 on average, against $17,567 with the second row. The worst was $162,402 under both.
It did over $100 better in 95 of them, since positions close sooner, and over $100 worse in two, by at most $1,126.

**The trader** loses a short reprieve. With a haircut of 20% and a fee of 2.5%, paying a quarter frees about 8% of maintenance margin, which at a margin of 5% is a move of 0.4%. An owner can still pay by itself.

## Version 7

A debt whose payment could cure the breach is seized again, as in the third row above. Version 6 closed positions that their owners' collateral would have kept open, to save work.
By that table it costs half as many seizures again in the worst crash, and about 7% more time for each order late in it. It was [measured later](executing-real-blocks.md#the-extra-seizures-are-the-price-of-a-fix).
