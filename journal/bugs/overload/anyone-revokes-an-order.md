# Anyone who had seen an order could revoke it

**Found by:** a review of the promises.

**How it showed:** A gateway could stop the copy of an order that went through another.

**Cause:** A revocation named an order by its digest.

**Fix:** From version 5 it gives a secret, whose hash ends the order's request id. A signed revocation was rejected, since it would cost an overloaded gateway and leader a check for each shed order. The hash covers the deadline, so a guess is good for one order only.

**Cost:** Two hashes for each order at a client. A program that gives no secret, as those of 0.3.0 do not, learns that a shed order is final only at its deadline.

**Test:** `only_its_signer_can_revoke_an_order`.
