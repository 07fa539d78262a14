# A vault for ERC-20 tokens

## The problem

[The gate](the-gate.md) let a custodian back a ledger's assets, but nobody could bring tokens from a chain, or check the reserves without trusting that custodian. [The manual](../docs/vault.md) has the result.
A prototype had shown that a Safe and an AccessManager suffice, with no contract of our own. It put refills and recovery in the ledger's rules. Here the ledger knows nothing of chains.

## Choices

| Choice | Alternative | Why not |
| --- | --- | --- |
| A report ends with the first block that has an item, or at a stride | End at the last stride before the finalized block, as the prototype did | Signers whose nodes differ by one stride never send equal reports, and each deposit waits for a stride |
| The gate keeps a running hash of its items, and each signer recomputes it | Compare balances only, as the prototype did | Three liars could give a real deposit to their own account, or call a payment unused and have it signed twice. The balances would agree |
| Slots are counted, and a slot's nonce is its distance from the cursor | A slot is its nonce | Thieves with a `delegatecall` can set the nonce. No report would be taken again, so the ledger would never learn of the loss. A new float would also need a new gate |
| `at_end` needs a block that is dated after the restore, and no later final payment | The node's finalized block | A node that is behind would end the reading early, and a lost payment could then run after the reopening. The date alone fails on a chain whose clock is ahead |
| Refills come in steps of half the float's target | The exact need | Each redemption changes it, so under a steady flow no three reports would be equal |
| Pending refills are read from the reserve's logs | Keep them in the gate's mark, or on the signer's disk | The mark has 160 bytes, and disks differ |
| A change of signer that a signer's file lacks is signed as an empty call | Sign nothing | That slot would hold up every payment for good, even after the liars had gone. This was the first version |
| A guardian checks the vault's balances itself | Accept any refill that the ledger's queue needs | Stolen keys can mint, and redeem what they minted |
| The simulated chain speaks JSON-RPC, with real headers and signatures | A trait with balances and a nonce | The checks of blocks, the encoding of calls and the carrier would then run only on anvil |
| `--accept` runs once and exits | An option of the running signer | Left in a unit file, it would accept the next lie at the next restart |
| Only a wallet's own call can name an owner | Search the whole transaction for a name, which would serve contract wallets | Whoever relays or batches a transfer could add one |

## Tests

The stories each run on both chains, with a ledger that has no replicas. One test follows the manual on real processes, again on both.

The stories passed at their first run, so sixteen rules were taken out, one at a time. Fifteen each failed one or two stories on the simulated chain. The other was the check of the last final payment for `at_end`, which then got a story of its own.

The first version checked the contracts' code and logs, and not their deployment. A founder's own constructor could have left the published code with a role that no log shows. The file now names the transactions that deployed them.

[An independent check](breaking-the-vault.md) changed how a guardian judges a refill.

The random story mixes restarts, reorgs, resends, late payments and restores to any backup. Seeds 1 to 41 balanced to the unit on the simulated chain, and seed 1 on anvil.

## Costs

| | |
| --- | --- |
| The stories, on three cores of a busy machine | 2 s simulated, and 29 to 48 s on anvil |
| Gas on anvil, with the test token | 8.6 million to deploy, 59,000 for a first deposit, 106,000 for a withdrawal, and 285,000 for a refill |
| The manual on real processes | About 25 s on either chain |
| Installing anvil, the contracts and the test token | 5 s |
| Code and data whose symbols name the two crates, alloy or `k256`, in a development build | 1.9 MB of 72 |

alloy is taken without its providers, signers and KZG, and the project's `ureq` makes the calls. It turns on features of `serde` and `syn`, so adding it recompiled every library once.

## What is left

- **No public chain, real consensus or real node has been tried.** On anvil `finalized` is a fixed depth. Nodes differ in how they word a refusal, and the carrier goes by those words.
- `--standby` is off by default, since a ledger need not have one, and it stops withdrawals while the standby is down. Without it the gate's debts cover a lost redemption, but if its units had changed hands, the pool or the reserve bears that.
- A signer needs old state, since reports name the balances at their own block. A full node keeps too little for a restore.
- A thief can make requests faster than a guardian cancels them, or with more data than a cancellation may carry. Only the operators' `stop` ends that, and a guardian's alert gives them a day.
- Balances are the node's word. `eth_getProof` could prove them, given each token's storage layout.
- A payee's code could run the float's next transaction inside its own. That is tested on made-up logs only, since the test token has no such hook.
- [Following the chain](following-the-chain.md) and [what is in force](in-force-and-wanted.md) later changed how it reads and inspects.
- A signer's chain key is a file. A trustee pays by hand, from the last full statement.
- The simulator of whole deployments has the gate with a model of the outside, and not this code.
