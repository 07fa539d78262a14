# Can a command stop a ledger?

[Two legal commands once did](bugs/consensus/two-commands-stop-every-replica.md), and the search that followed covered only trading. This one covers the rest: the collateral ledger,
links and proofs, reports, liens, payouts, sub-accounts, liquidation and funding. **It found no way to stop either kind of ledger.**

## Reading

A search of the rules, outside `trading/` and tests, listed about 120 uses of `expect`, `assert`, `unreachable` and `panic`, and as many divisions, `clamp`s and logarithms.
Each line was read. Where a sender could choose the operand, it was traced back to its check. Those that state an invariant of a table or an index were left to the random tests.
The collateral ledger's commands and messages, the light client, the Merkle trees and the height bound were read whole, for indexes and overflows too.

| What a sender can choose | What keeps it safe |
| --- | --- |
| An amount | It is compared with a balance before any sum. A supply is at most a trillion units, and the venue counts at most eight times that, even before an asset has a cap |
| Totals that grow for good | A lien's total is checked, and an owner's totals of seizures and payouts wrap |
| Dollars, in 128 bits | A negative value is refused. Others are compared with the cash or debt before they are multiplied, and wide products go through 256 bits |
| A life or a deadline | Stamps and heights saturate |
| A price | It is from a millionth to a billion dollars. Notionals and margins round up, so a position's are never zero |
| A reporter's clock | Its lead has 128 bits, and its gain is cut to a lien's longest life |
| A proof's lane, start, length and seats | They are checked before any index, and the checkpoint's numbers count only under a quorum |
| An action inside `act_for` | Those that have their own place in a block are refused, and nesting is refused as it is decoded |
| A move, just as a repair forgets the peer's version | The rules and the sender's assertion read that version at the same point of the block |

The venue's other sums and indexes are too many to trace one by one. The test below is the evidence for those.

## The test

`extreme_values_stop_no_ledger` runs a venue and two collateral ledgers, with real signatures and proofs. A seed chooses terms at the edges of what operators may set, and supplies of up to a trillion units.
Prices jump between the least and the greatest. Traders send every kind of command, sized at and around all that they have, and one in eight has bytes overwritten with the edge of a type.
Relays stop and forge, reporters give absurd clocks, the venue loses power, and blocks have little or no allowance.

Nothing may panic, in blocks, reads or previews. Each instruction has one result, each supply adds up, and a restart from a snapshot changes no block.
The test also fails unless it has reached payouts, funding, liquidation, lapses, takeovers, deleveraging and write-downs. A twin starts on version 4 and upgrades the venue first.

400 seeds of each passed on the rules of `bc9e977c`, with 250 blocks on each ledger. The usual run has 12.

It does not cover repairs, restores or delistings, which only operators can start, nor `revoke`, large states or a linked ledger whose quorum lies.
