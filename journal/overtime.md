# Overtime

**Problem.** A lien went home at its expiry, whatever the venue knew. So in its last 30 minutes the venue had to settle every doubt by selling. It sold too much on a wrong mark, and too little
on a dead feed or in a halt. Each repair of that added a rule: the last seizure, held units, further holds, provisional cash and sealing.

**Decision.** From version 6 a lien ends a fixed overtime after its owner's expiry. Credit still goes by the expiry. Everything that feared the lien's going home goes by the end.
[collateral.md](../docs/collateral.md#overtime) has the rule.

**Cost.** If the venue vanishes, owners wait a day longer. A doubt also keeps what it could cost past the expiry, and all of an asset whose own price is in doubt.

## Choices

- **The end is a function of the expiry.** A ledger fixes one pair, `from` and `heights`, and tells the venue once. So no claim, lock message or index changed, and a later expiry never ends earlier.
  `from` is above every expiry that exists at the activation, so earlier liens do not change. A new lien that expires before the longest old one has no overtime either, for at most 30 days.
- **The venue believes only the ledger.** It counts no overtime until the message is proven. A statement replaces what it knew, so a ledger that is restored to before its activation takes its overtime back.
- **A part is dropped.** Otherwise $10 in a halted market would keep a lien of millions for a day. It starts half a window before the expiry, so that a short doubt ends in one drop.
- **Equity as shown goes by expiries,** as proofs of accounts do. It leaves out unconfirmed seizures on liens in overtime, though they hold off a breach. So an account can show less than its maintenance margin and not be liquidated.
- **A lock waits for no report.** [That bug's page](bugs/collateral/lock-just-after-a-feed-dies.md) has the trade.

## What was not deleted

The last seizure, held units, further holds, provisional seizures, proceeds and sealing now run only for a lien that is ending. None could go:

- A doubt can outlast the overtime, and then the last seizure needs a price. Without holds, a true fall is bought at the old price and the fund pays. Without sealing, a new loss rests on a claim that no seizure can reach.
- Liens without overtime last for up to 30 days after an upgrade, and state from version 5 can be in the middle of any of these.
- A grace lets waiting top-ups count before a close. That is about credit, which overtime does not lengthen.

The second reason expires. The first is a choice: a later version could drop holds, and let the fund bear a fall that operators leave unjudged for a day.

So these suspicions now need such a doubt or an earlier lien, but were neither reproduced nor fixed for that case: the fund's value after a rise with provisional seizures, a late correction of one, and a hold in flight on a lost ledger.
A lapse that is timed to a dead feed no longer caps a loss: `a_dead_feed_frees_no_debtor_and_costs_the_fund_nothing`.

## The checks fail on version 5

The audit and the money search were taught first. They were run on a venue that still had version 5's rules, with ledgers that gave overtime.

| First fault that the search found | Histories, of 131 |
| --- | --- |
| A lien was freed early | 45 |
| A needless seizure | 22 |
| A forced sale | 17 |
| The audit's `seized_too_much` | 7 |
| The audit's `false_breach` | 3 |

The audit's own random histories reported `seized_too_much`: in seed 1, block 703 seized 237 units while nothing was owed. Both pass on version 6.
`the_losses_that_version_5_allowed_are_found_and_gone` keeps that comparison, on the frozen rules.

The older tests of expiries, holds and seals run with an overtime of zero. That is exactly the case of an earlier lien, and reaches a lien's end without a day of blocks.
