# Checking the phases

**Problem.** Version 4 runs a block in phases: accounts admit, markets match side by side, and accounts settle. The audit followed one order of
events, and the money search had never put more than a few commands in a block. A prototype of the phases could spend an account's margin twice.
These checks were written from the engine's design, by a model that wrote none of the engine.

## What the audit does

The engine's events come in an order in which they could have run, except that each market judges an account without the other markets' fills.
So the audit still checks every event against the state that all earlier ones left. Versions 2 and 3 keep their checks.

| What changed | Version 4's check |
| --- | --- |
| Takers fill in the order of their markets | Within a market, orders arrive in the order of their commands, unless their account has an earlier instruction in the block. One account's never overtake each other. This now covers orders that only rest, too |
| A quote that replaces another rests before the block's takers | It may arrive early only if it fills nothing, and its command also asks to remove an order |
| A close in one market may precede risk that another added without it | If the risk is not covered, the audit undoes the account's latest reducing fills in other markets, one at a time, until it is. Equity, with gains, must still cover initial margin after them all |
| Or it may follow that risk | Every reducing fill far from the mark must keep the account's ratio, or leave initial margin covered. Before, that was checked only with a price in doubt or in a grace |
| A market sees only its own fills toward a fee tier | The volume is at least that before the block, plus the latest run of fills in that market |
| A forced close may stop, and go on after other markets' events | Its cause is judged when it begins |
| A sweep closes many accounts in a round | Each has its own anchors, and none may have a position left when the sweep ends |

Two other designs were considered, and not built. Checking cover only at the end of a block needs unrealised gains to count, so it would
pass risk that rests on them. Recomputing each market's share would copy the engine's rule, and could not show that the rule is wrong.

**The fund's value during a sweep still has only a ceiling.** It is taken at the anchors, and with the debts of the accounts reviewed so far. No event gives either.

## What the search does

One new mix has margins down to 2% with a 5% band, rebates, and up to 80 keys. An account closes at a loss and opens at a loss in one block, has all its
quotes or exits taken at once, closes to an accomplice in the block that liquidates it, or fails together with its twins. Four careless traders
send any instruction, release or payout, as prices move. Beside the old bounds, an account that added risk must end its block covered, and one with ample margin must never be told that it is short.

The other runs each crowded block again on a copy, one command to a block, where there are no phases. Receipts, margins, positions and orders must be the same.
Its traders have ample margin, or use all of theirs with one order. That checks price-time priority too. Both mixes were first run on the serial engine.

| Where | What they found |
| --- | --- |
| Phases | An `amend` whose order had filled earlier in the round cancelled it, where the manual leaves it open |
| Phases | Resting orders passed an account's credit. The margin kept back for an amendment in flight did not add up with that of the next order |
| Phases | A stop that was moved in the block that closed its position survived, and closed the next position |
| Audit, also of older versions | A reduce-only order that asks for more than its position is cut back to its old size, and still goes to the back. A stop that fired and was amended in one block confused its fills with the amendment's |
| Audit | With a pace of 5 s, an account in a mild breach was expected to meet a new bid within 1 s |

None of the three in the phases cost the fund anything. The rule for shares and the rounds of the sweep held from the first run.

**They missed one.** The copy ran cancels first, as the design did, and no command both cancelled and quoted. So nothing noticed that a taker could meet a book
between a maker's old quotes and its new ones. A test of the trading page did. The search now puts such batches among takers.

## Planted wrong venues

Histories that fail, of the number that each test usually runs:

| Wrong venue | At first | Now |
| --- | --- | --- |
| No check at the market | 28 of 30 | Nearly all |
| A market takes orders by account, and not by time | 30 of 30 | All |
| A close ignores the other markets, as the prototype's did | 2 of 30 | 13 of 80 |
| Each market spends all the spare margin | **0 of 30** | 10 of 80 |
| A fill beyond an equal share is refused | **0 of 30** | 24 of 30 |

So 3,000 clean histories of each mix had shown less than they seemed to. The supply cap had been sending back the locks of the thin traders in the compared blocks. The other mix ran out of keys
after a dozen steps, and then took rich accounts for thin ones. It also seldom drew the same kind of fill in every market, which spending twice needs, since an order that adds risk reserves its own loss.

## The long run

At `7bd956cd`, one small change to reviews before the last rules, 20,000 histories of crashes and 3,000 of each of the six other mixes ran. There was no time for 20,000 of each. Six failed, all among the crashes. After that change, 1,000 of each were clean.

Five were the judge's fault. It left out what the fund repaid in the later blocks of a repayment, and so took the fund's cap to be lower than it was. They pass now.

**At seed 5101 the venue was wrong.** A claim lapsed while its price was in doubt, so part of its credit was carried as margin to free. The bound then fell, and the
claim counted again, but the carry stayed. When the fall in price was confirmed, the venue closed $15,000 of a position for a lapse that no longer stood, and charged $149. The audit reports that as `false_breach`.
The claim lapsed again one block later, and the fund lost nothing. The lines that keep the carry, in `loss/margin_to_free.rs`, are older than the phases, and version 3 has them too.
Version 4 [now keeps that margin with its claim](bugs/restores/undone-lapse-closes-later.md).

## Two older faults in the checks

The venue's shadow model failed at seed 1202 of `absurd_numbers`. The venue was right: a dead feed's first report waits up to a pace to be read, and a lock meanwhile is
still one at an overdue price. The shadow had counted the report at once. Seeds up to 2,500 now pass.

The search excused all the fees that an account in breach paid for its own orders. It now excuses no more than the account's negative equity.
