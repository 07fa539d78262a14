# Seizing less often

**Problem.** A crash sent ten seizures for each liquidated account. A liquidation stops just above maintenance margin, so the next price breaches the account
again, and each breach seized first. The results of those seizures were the largest part of [the drain after a lag](draining-a-backlog.md).

**Rule.** A debt waits only where a close must follow anyway, so the same positions close as before. [Margin](../docs/margin.md#liquidation) has the conditions.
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
