# What-ifs, and adding and retiring a ledger

A risk officer who tried the released venue could not ask who a crash would liquidate, list the accounts near a breach, or add a fourth ledger.
[The figures](figures-of-the-interfaces.md#the-risk-desk) have their own page.

## Where a what-if runs

| Option | Why not, or why |
| --- | --- |
| A query on a replica, undone afterwards like a preview | A crash is 3 to 16 s of work, on the thread that executes blocks |
| A second model, built from the audit's export | It would not be the real rules. The audit does not match orders or choose whom to close |
| The whole ledger on a copy, with forged proofs | The frame checks signatures, and nothing that it adds bears on the answer |
| **The rules alone on a copy, given bounds and seizure results** | Chosen. A follower copies rows between blocks as for an export, and skips building indexes |

The same copy ranks accounts and reviews proposals, so replicas gained one request and no query. A gateway does this only with `--risk`: any caller could
otherwise make it take 0.9 GB and a core, and make a follower take 0.6 GB more.

Two things went wrong at full size, and no small cluster showed either:

- **The deficit was twenty times too high:** $378 million where $18 million was right. The venue overstates it until a round of accounts ends, and a round
  visits 2,048 accounts a block. Idle blocks were 2 s apart, so the highest value seen was that overstatement. It is now read after two rounds of short blocks.
- **Six dark hours did not finish in 100 s.** Accounts whose claims lapse behind a dark ledger are revisited in every block. Giving quiet blocks only the usual
  allowance did not cure it, since six hours still ran for over 100 s. A smaller allowance could miss a few scattered breaches. So a scenario is limited to two hours, which take 12 s.

## Retiring is a bound

Retirement could have had rules of its own: refuse locks, stop extensions, call in claims. Each would have needed a twin in the audit. Instead the link
reports the greatest possible upper bound on the ledger's height. A bound that is too high was always safe, so every claim lapses under rules that were
already audited and simulated. One hole remained: a lying ledger could name the greatest height as an expiry, and keep its credit. The venue now ignores such a lock.

The cost is that there is no notice in the protocol. Operators give that with a supply cap of zero, and the proposal's review lists who would still be hurt.

## Adding comes first at the venue

The new link must start under the venue's current keys, which may have been rotated. If the new party founded first, a rotation in between would spoil its
founding. So the venue adds the ledger and records the keys, `operator refresh` copies them to the file, and the party founds from that. The venue's replicas
take the list from their state, and need no restart.
