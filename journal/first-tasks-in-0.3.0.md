# First tasks in 0.3.0, from the docs alone

A model did these tasks with a release build, the README, the docs, `--help` and Python's help, and read no source. Each cluster had the venue and one
collateral ledger. All ran on one 32-thread machine whose load average was 350 to 750, so the times show only what grows with the input.

## Tasks

| Task | Result |
| --- | --- |
| The tutorial | Every command worked as written, and the collateral statement added up |
| Quote 20 markets in a group with a limit of $3,500, and sell into all 20 bids of $999 in one command | Four filled, so the limit was passed by one fill. The other quotes were cancelled, and new ones got `group_frozen` until `protect` was repeated |
| An isolated BTC sub-account with 1,000 SALT and a leverage of 5, beside one that holds ETH, as BTC falls 15% and then 35% | The webhook got `margin_call`, `margin_short` and `breach`. The sub-account owed $1,580 and lost its 1,000. The liens and cash of its parent and sibling did not change |
| Move collateral and cash, and sweep both | All worked. A move that would have uncovered a position was refused |
| A bracket on the trading page, in Chromium | Swapped levels were refused with the reason. With the right ones, the take-profit closed the position and the stop-loss ended |
| Found a deployment, list a market and replace a replica | Each worked at the first try, and `doctor` found nothing |
| `kill -9` a standby and a history, with 1,000 traders at 300 orders a second | Both had caught up when checked, 8 s after their restart. The standby needed no new copy, and the history had no gap |
| Lose all five venue replicas under that load, and restore from the standby | The standby had block 13,235, four lost disks 13,255, and one 13,280. The backup took 7 s and each restore about 10 s. The repair found no differences |
| Drop two segments, damage one, and then lose the history's folder, under load | Twenty traders' statements came back byte for byte after each of the first two. After the third they matched those with two segments dropped, and those segments needed their range named again |
| The backing and the audit | The full statement was `backed`, and an audit over 25 s of new traffic was clean |

## Faults found in the product

These are as found. [Known issues](../docs/known-issues.md) lists what is still open.

- **A large `cancel_group` turns other takers away.** One account cancelled its bids at 100 prices, ahead of another's bid, while a third sent 30 sells 10 ms apart.
  None got `market_busy` with 200 bids, one with 2,000, and 11 with 20,000. After a `cancel_all` of 20,000, none did. The book also shows a group's cancelled bids until they are removed.
- **A history's backup leaves out `backing/`.** The daily statements were lost with the folder, and the restored gateway stored a new one under the last day's name.
- `prefer` on a sub-account with no collateral answers `not_allowed`, which blames the signer.
- An isolated sub-account's refusal names its market by number, and `sub-account move` prints neither the amount nor the new lien.
- Before a restored venue's repair, `doctor` advises starting price feeds that are already running.

## Where the docs were silent

- An account needs collateral before `prefer`.
- How to give a sub-account a keeper, the default window of protection, and Python's names for the group instructions.
- `backing export --day` means the end of that day.
- `confirm-replicas` takes keys, while the commands around it take cards.
- After a restore, a plain `audit` takes that ledger's present state as given. It reported a clean result with no fill checked, even after a minute of new trading. `--for` does check new blocks.

## Times

These are medians of five calls, in milliseconds, except where noted. The large account had 99,000 open orders in one group, and 1,000 sub-accounts.
A plain order is the baseline: the machine's load moved a commit between 7 and 460 ms from one minute to the next.

| Call | Small account | Large account |
| --- | --- | --- |
| Python: a plain order | 104 | 271 |
| With a bracket, a trail or an expiry | 135, 110, 159 | 416, 335, 342 |
| `protect_group`, `group_switch` | 183, 202 | 308, 288 |
| `cancel_group` of 40 or 99,000 orders, once | 154 | 110 |
| `set_leverage`, `set_margin_call`, `seize_first` | 163, 163, 186 | 351, 268, 206 |
| `sub_accounts` | 7 | 49 |
| The first snapshot of a `depth` feed of 100 levels, the slowest of five | 6 | 6 |
| `account`, three calls | 2 | **5,761** |
| Command line: `order` with a bracket, a group and an expiry | 313 | 137 |
| `protect`, `prefer leverage` | 297, 234 | 106, 168 |
| `lock --sub` | 352 | 300 |
| `sub-account move`, `send-cash` | 469, 171 | 591, 155 |
| `sub-account sweep` of ten liens, once | 1,089 | 489 |
| `sub-account list` | 23 | 516 |
| `account` | 15 | 521 |

The worst is Python's `account`, at about 58 µs for each grouped order. Of the new commands, `sub-account sweep` was the slowest and `sub-account list` grew most.
Four fifths of Python's time is its garbage collector. Pausing that while the models are built took a synthetic account from 5.0 to 5.7 s down to 1.3 to 1.6.
But the next collections then brought the total back to 3.7 to 4.1 s, so a library's change to a global setting was not worth keeping.
In a quiet moment, one order with an option took 7 to 9 ms, and 100 in one command took 16 to 18 ms.
