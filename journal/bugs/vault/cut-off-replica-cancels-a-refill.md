# A cut-off replica made a guardian cancel a refill

**Found by** an independent test of the vault. The guardian's replica was cut off for 15 s, one small withdrawal was paid meanwhile, and a withdrawal of 4,000 waited another day.

**Cause.** The guardian compared the replica's old books with the chain's newest balances, and found the vault short.

**Fix.** Books from the same block as in the round before raise no doubt. The block's stamp would not do, since a ledger whose clock was once ahead always looks fresh.

**Test.** `a_replica_that_is_cut_off_gets_no_refill_cancelled`.
