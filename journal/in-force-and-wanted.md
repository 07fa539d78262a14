# What is in force, and what is wanted

## The problem

A vault's file was both the truth and the plan. During a change's seven days of notice it cannot be both, so the manual's own steps left the reserve [unguarded](bugs/vault/change-of-a-role-is-unsafe-for-a-week.md), and a new token [paid three times](bugs/vault/added-token-pays-again-and-again.md).
Inspection also judged only the present, so a founder [kept an allowance](bugs/vault/founder-keeps-an-allowance.md).

## The choice

`Reserve` is what is in force after a block, with the time from which each member counts. Its difference from the file is one list of edits.
`vault apply` sends that list, inspection accepts a role that is missing or extra only while its edit is under notice, and a guardian raises no alarm for exactly those notices.

| Alternative | Why not |
| --- | --- |
| Accept any difference that `apply` would fix | A depositor's file could name a guardian that nobody means to appoint |
| Accept a notice whenever it ends | One that ends in 100 years would excuse the same for good |
| Excuse any present holder whose removal is under notice | This was the first version, and [a founder stayed behind it](bugs/vault/founder-stays-behind-a-notice.md). The file now names outgoing operators |
| Withhold a signature until its token is in force | Slots run in order, so every other token would wait |

## What outlasts a role

| Power | How it is seen |
| --- | --- |
| An allowance of the reserve or a float | The token's `Approval` logs, and the reserve's executed requests. Setting it to zero ends the fault |
| A founder's call before the roles | Its transactions in the blocks of the founding, and any log of a token there that names the reserve |
| An admin with no notice, a role that could call more than `transfer`, or any other call to a token | The reserve's logs. What was done cannot be known, so the fault is permanent |
| A float's first owners | Unless they and their threshold are today's, every transaction of the float must be of a kind that signers make. This one search is taken on the index's word |

Checking that the founder's two transactions have consecutive nonces was the first idea. An account with delegated code acts without using a nonce, and an honest founder who sent ether in between would spoil a vault for good.
Deploying and setting the roles in one transaction would leave no gap. But it needs code of our own, and a dishonest founder would use the old way, which vaults of 0.5.0 must still pass.
