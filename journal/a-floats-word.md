# When a float's word counts

## The problem

Signers learn from a Safe's logs which withdrawal it ran, and from the token's logs whether anything moved. Two bugs pulled that rule in opposite directions.

- For the float in force, any transfer counted. [Thieves](bugs/vault/thieves-divert-withdrawals-in-silence.md) logged each withdrawal as paid and kept it. They took 1,800 through a float with a target of 500, and nothing objected.
- For a replaced float, only the whole amount to the payee counted. [A token with a fee](bugs/vault/replaced-float-pays-and-refunds-a-token-with-a-fee.md) was then paid and refunded.

The token's logs cannot tell these apart: a fee and a theft are both a transfer to a third party. Only the code that ran can, and being replaced says nothing about that.

## The choice

The published Safe logs each transaction before it runs it, so the first step away from that code cannot be hidden. A transaction is *routine* if it is a plain call with no refund of gas, and is a change of owners, a call to the reserve, a `transfer` or an empty call. The list names what is allowed, so a way in that nobody has thought of is outside it.

| Question | Answer | From |
| --- | --- | --- |
| Does the float get refills and withdrawals, and do its tokens count? | Not after its first transaction that is not routine | The follower, which keeps only those logs |
| Does a payment count that the token did not log whole to the payee? | If the float had the published code and no guard before that block, and ran only routine transactions in it | That block, and the state before it |

Counting the float's tokens as lost needed no new alarm. The reserve is then short, which stops redemptions, puts the asset in doubt at the venue, and shows in `doctor`, `backing` and the alerts.

| Alternative | Why not |
| --- | --- |
| Only stop refills | Thieves could leave the float full, and void each withdrawal by moving one raw unit |
| Look only for delegatecalls and modules | A Safe refunds gas in any token to anyone. An empty call with the redemption's memo then diverts a payment on the published code. Reading the contract found this, and anvil confirmed it |
| Ask for the whole amount from any float that was ever tampered with | This was built first, in d384eec4. A payment that was already signed still runs truly, and with a fee it was refunded too. A signer also had to check every earlier block before it could report a fee |
| Inspect the float's present state | Thieves can put it back between two looks, and a module that is in no list still works |
| Let guardians compare each transaction with the gate's slots | A guardian that was down, or a restore, has lost those slots |
| Call a token's address special | The list of tokens grows, and a past block's reading must not change |

## Costs

- A float whose owners once used a batch or set a guard in good faith must be replaced. They can first move its tokens to the reserve with a plain transfer.
- `deposit`, `vault show`, `vault apply` and `backing --vault` now fetch the log of each of the float's transactions, about 1 KB before encoding, from the node's index. Servers read the receipts of those blocks once, and keep nothing of a routine one.
- A block with a payment whose token logs a fee takes five more calls, four of them for the state before it.
- Reports are as 0.5.0 made them unless a float has been tampered with. If a gate has already taken a forged payment, a signer that reads it again disagrees until `--accept`.

## What is left

Thieves can still take what the float holds, with any refill that was ready when they began. With routine transactions alone they can make each withdrawal fail, which costs its owner the fee and raises no alarm.

## Tests

Nine rules were taken out, one at a time. Each failed a story, one of them only after its story had been made stricter.
