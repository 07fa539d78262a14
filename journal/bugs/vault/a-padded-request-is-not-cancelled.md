# A padded request kept a guardian from cancelling any

**Found by** an independent test of the vault. The trustee made one request with 480,000 zeros after its call, and an ordinary one. The guardian raised its alarm but cancelled neither, and the trustee took the reserve after 90 days.

**Cause.** All cancellations got the gas of the longest, at 64 for each byte, which was over the block's limit.

**Fix.** Each gets its own gas, by what its bytes cost, and those over 4 KiB go last. A request of someone who has no role is no longer a fault, so removing the trustee reopens deposits at once.

**What is left.** An AccessManager cancels a request only if its whole data is sent again. A contract can make a megabyte of that in memory for less gas than any transaction could carry it, and nodes' pools commonly take 128 KiB.
A guardian cannot remove a payer instead, since a role has one admin, and that is the operators. So they must, and the guardian's alarm gives them 90 days for a trustee and one for the float.
Giving guardians that role would let any one of them add itself as a payer, and take the reserve unless the operators object. A fix needs a contract that can remove a payer and do nothing else, and a vault has no code of ours.

**Test.** `a_padded_request_keeps_no_other_from_being_cancelled`. `a_request_that_no_transaction_can_repeat_is_cancelled` is expected to fail.
