# Making a shed order's refusal final

## The problem

A gateway that says `overloaded` still has the signed order, and could send it later. So a client waited out the 3 s deadline, and then asked a replica to sign
that order's outcome. Each answer cost a linearizable read and a signature on a follower's one thread for answers, and a check at the client.
In [`worst-day` through gateways](losing-a-zone.md#a-refusal-through-a-gateway-is-slow), 17.4 million of 27.1 million shed orders ended as `outcome_unknown`.

## Options

Only the last was built, so the costs of the others are estimates.

| Option | Verdict |
| --- | --- |
| Tell the caller of the shedding at once, and of the outcome later | A trader can do nothing safe with the first news, and every program must change |
| The leader signs its refusal | The next leader is not bound by it. Binding that one with a lease would shed every order in flight at a failover |
| Each block refuses all orders whose deadline is before a cutoff | It costs nothing for each order. But it also refuses quiet traders who are far away, or who choose short deadlines |
| The client spends its request id on a second command | That costs the overloaded leader a signature check for each shed order |
| Wait for the deadline, and sign outcomes in bulk | It ends the unknown outcomes, but each still takes 3 s. It is kept as the fallback |
| **The venue revokes orders in bulk, and a replica signs for them in bulk** | Chosen |

## Details that mattered

- **Revoking is an ordinary command,** signed by a throwaway key. So the leader's turns bound it, and activation, attestation and records needed no change.
  It waits among the cancels of signers with no account.
- **In version 4 nobody's permission is needed.** Version 5 [takes a secret](bugs/overload/anyone-revokes-an-order.md). Before, an order is named by its deadline and 8 bytes of its digest, which only those who have seen it know. The owner's signature would cost what shedding saved.
  The price is that a gateway which has seen an order can also stop the copy that goes through another. So only commands that open risk can be revoked, and a client with several gateways leaves one that does so unasked.
- **A gateway revokes only when asked.** Programs of 0.2.0 resend after a 429, and their orders must still be able to run.
- **A signed outcome ignores revocations.** An id does not say what kind of command it names, so a revoked payment would have been called refused, and could still have run. The signed list is a new statement that holds only for orders.
- **A list has hashes of whole ids.** With digests alone, a gateway could ask about a true digest under a false request id, for which the venue finds no receipt.
- **A list has 32 orders, and is no Merkle tree.** A caller with one order gets up to 1 KiB that it does not need, but each client needs only a hash and a signature check.
- **Its room is bounded.** Most of it is only for deadlines within 4 s, so a stranger must keep up 230,000 revocations a second to fill it. Refusals then take 3 s, and stay known.
- **An exit cannot be revoked,** since nobody but its owner may stop one. Clients resend a shed exit, unless its signer's cancel has overtaken it. That one waits out its deadline, and is asked about alone.
- **A restore loses revocations** with the other results of its blocks. The simulator, whose restores take under 3 s, ran a revoked order that way in seed 212.

[The runs](rereading-the-listings.md#the-runs) have its gain.

Version 6 replaced revoking with [sessions](cheap-overload.md), and kept the signed lists.
