# One gate for deposits and redemptions

## The problem

Money entered by `mint`, under one key. A mint that was sent again after 17 s answered `outcome_forgotten`, so a bridge that crashed had to guess. Nothing could leave.
A custodian and a vault on a public chain both need a way in and out, and a restore must not pay anyone twice. [The manual](../docs/gate.md) has the rules.

## The design

The outside keeps a log, and uses each slot once. Signers report the log from the ledger's cursor. A restore takes the cursor back, so the same reports redo exactly what was lost, and a bridge needs no code for restores.

Each simpler rule below fails in a history that is now a test, in `collateral`'s `tests/collateral/gate` or the audit's `gate.rs`.

| Simpler rule | What goes wrong |
| --- | --- |
| Number the deposits, and pay once a standby has the block | A restore revives redeemed units, and nothing burns them |
| Reopen once the log has been read again | A payment that lost blocks approved can still run, so its units are redeemed twice |
| Refuse reports while closed, like other commands | The repair waits for the reports, and they wait for the reopening |
| Refuse a deposit past the allowance | It blocks the cursor, and every deposit behind it |
| Forget what cannot be burned | The repair credits a winner again for a payout that it has redeemed |
| Burn only free units | A top-up moves the revived units into a lien while the ledger is closed |
| Freeze the link when a reserve is short | Every asset's liens age, and their debtors go free |
| Let the backup's signers report at once | A key that was replaced after the backup can mint, and can burn anyone's liens by inventing lost payments |

## Passing a debt to the venue

| Option | Outcome |
| --- | --- |
| A new message in the statement, with a new kind of difference | Not built. The venue would need a pool that can be negative, and both ends would need version 6 |
| Keep the debt on the ledger, and burn whatever reaches its owner | The venue would credit the payout again, and the owner could take it in another asset |
| **The pool pays it, and it counts in the owner's total of payouts** | Chosen. The venue's rules did not change |

If a lost payout was redeemed, both ends' totals then agree, and the repair moves no cash. If a lost transfer was, the venue sees a payout that it never made, and records a shortfall.
The pool pays at the repair and not earlier, so operators can first assign again the deposits that the restore parked.

The cost is that the pool may lack the units, as when the seizure behind the payout was lost too. In that test the fund gains $99, the reserve is 99 short, and redemptions stop until somebody covers it, whom the fund can repay.

## Whose units pay a debt

At first each lost payment was burned from its owner's free units and liens as the log was read. [An independent test](breaking-the-gate-and-corrections.md) found two losses in that.

| Option | Outcome |
| --- | --- |
| Cut liens as the log is read | A lost assignment came back after the lien was cut, as free units that backed nothing |
| Burn nothing until the repair | Not built. Revived units would fill the allowance, and park deposits that were credited the first time |
| **Free units at once, and liens at the repair** | Chosen |
| Only the debtor's own account pays | One key kept both the payment and its sub-account's units |
| All of the family's free units and liens pay before the pool | Not built. The commonest debt is a lost payout, which the venue credits again. It would liquidate a sub-account that had no part in it |
| **The family's free units, the debtor's liens, the pool, and only then relatives' liens** | Chosen. What the pool pays is a shortfall, which operators can charge to the right relative. What it cannot pay would put the asset in doubt for everybody |

`operator evidence` does not know how much of a debt relatives will pay, so its most cash at stake allows for any part. That can be higher than before by what the debtors' own liens leave.

## Smaller choices

| Choice | Alternative | Why not |
| --- | --- | --- |
| The allowance caps the supply | Each deposit uses some up | Depositing and redeeming in a loop would park everyone's deposits. Any change of signers would also reset it |
| The window never changes | Operators may set it | Recovery spends the backup's window, and lost blocks may have had a larger one |
| A depositor's account is text | A key | One malformed key would make the whole report unreadable |
| One figure, the reserve less what is owed | Separate states for a theft, a debt and a low report | They need the same remedy |
| A short reserve stops redemptions | Pay while tokens last | The last holders would bear the whole loss |
| A restore withdraws every issued slot | Keep the backup's, and reconcile | A payment can then be in two slots, and needs two more cases |
| The state is outside the tables, with limits | A new table | A released state's hash covers its list of tables. A full queue adds at most 2.2 MB to each cut |
| `minted` is net of burns | A `burned` field in `Supply` | Its layout is released, and programs check `minted = free + locked + pool`. The gate has both gross totals |

## Against the vault's prototype

| The prototype needs | The gate has |
| --- | --- |
| A block's number and hash as the cursor | `upto` and `mark`. A position can hold a block and an index in it, so a crowded block spans reports |
| Equal reports from three of five | The threshold. Signers end reports at a stride |
| The Safe's nonce, and four signatures | Slots and `endorse`. The ledger does not count endorsements, so the Safe's threshold can be higher |
| A float that limits payments | `payable` |
| Refills and changes of owner | A `call` item. The signers decide when, where the prototype's ledger did |
| Parking a token that takes a fee | The signer reports it with no account, since it reads the balances |

## Testing it

A property test runs random histories against a model of the outside, with late and failed payments and with restores, even to backups of abandoned histories. `GATE_SEEDS` sets how many.
At the end the reserve must be what is owed less the debts that were passed, and no redemption may have been paid twice. The simulator has the same outside, with the real venue.

| Run | Result |
| --- | --- |
| 3,000 random histories of 200 steps | All balanced |
| 45 simulator seeds, picked so that their first restore is of the gate's ledger | All passed, with 84 restores and 468 redemptions. Nine ended with a short reserve, which was then covered |
| Nine rules taken out, one at a time | Each failed one to six tests |

Few ordinary seeds restore the gate's ledger: about one in a hundred. The first random histories left no debt at all, until an owner redeemed all that another had just sent it.

**Locks cost the same.** Callgrind counted the instructions in `Ledger::apply` for 100 blocks of ten locks. Only `collateral` differed between the builds. `cascade` was not timed.

| Rules | Instructions for each lock |
| --- | --- |
| Before the gate | 32,171 |
| With no gate set | 32,159 |
| With a gate set | 32,179 |

## What is left

- A signer's commands have no turns of their own at a crowded leader. A transfer has no reference.
- The frame's `ledger::Gate`, which checks commands, should get another name.
